"""What a read that prepares a write makes of its failure."""

import errno

import pytest
from tidewater._errors import before_write


@pytest.mark.parametrize(("is_overload", "number"), [(True, errno.EAGAIN), (False, errno.EROFS)])
def test_overload_is_no_refusal(is_overload: bool, number: int) -> None:
    failure = OSError(errno.EAGAIN, "retry later", "/f")
    failure.is_overload = is_overload
    with pytest.raises(OSError) as raised, before_write():
        raise failure
    assert raised.value.errno == number
