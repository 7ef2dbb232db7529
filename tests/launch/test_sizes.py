import pytest
from hypothesis import given
from hypothesis import strategies as st

from treefold._sizes import format_size, parse_size


@pytest.mark.parametrize(
    ("text", "size"),
    [
        ("4096", 4096),
        ("8GB", 8 * 10**9),
        (" 8 g ", 8 * 10**9),
        ("1.5GiB", 3 << 29),
        ("512Mi", 1 << 29),
        ("4.35kB", 4350),
    ],
)
def test_sizes_are_read(text, size):
    assert parse_size(text) == size


@pytest.mark.parametrize("text", ["", "GB", "-1GB", "0", "0.1", "8XB", "8iB", "1e9", "nan", "8 GB each"])
def test_other_text_is_refused_by_name(text):
    with pytest.raises(ValueError, match=repr(text)):
        parse_size(text)


def test_sizes_are_written_with_three_digits():
    assert [format_size(n) for n in (0, 999, 999_999, 2**31)] == ["0 B", "999 B", "1 MB", "2.15 GB"]


@given(st.integers(1, 10**17))
def test_a_written_size_reads_back(size):
    assert parse_size(format_size(size)) == pytest.approx(size, rel=0.006)
