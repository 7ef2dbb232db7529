"""A module of the user's, for the scripts here."""

import codecs


class BadBytes:
    mark = "?"

    @classmethod
    def replace(cls, error):
        return cls.mark, error.end


codecs.register_error("headers", BadBytes.replace)


def header(shot):
    return (b"shot %d \xff" % shot).decode("ascii", "headers")
