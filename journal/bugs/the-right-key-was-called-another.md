# The right key was called another

Found by an independent model tester at 90993cce.

`key=path.read_text()`, and a key file with a byte order mark, got "holds another cluster key; check $TREEFOLD_KEY", although that was not set.

**Cause.** Only the variable and the file were stripped, and only of white space.

**Fix.** `bare_key` cleans a key from any source, the file may be UTF-16, and the error says where the key came from.

**Rejected.** Refusing a key of several lines, since `openssl rand -base64 64` makes one that works.

**Cost.** A node of an earlier release whose own key begins with a byte order mark no longer agrees with a new one.

**Test.** `test_what_an_editor_adds_is_no_part_of_the_key`.
