"""For the scripts that write through an io_uring."""
import ctypes, mmap, struct
from rig import given

libc = ctypes.CDLL(None, use_errno=True)

class Ring:
    """An io_uring that makes one call at a time."""
    def __init__(self):
        params = ctypes.create_string_buffer(120)
        self.fd, self.n = libc.syscall(425, 8, params), 0
        given(self.fd >= 0, "this kernel has no io_uring")
        self.sq, self.cq = struct.unpack_from("7I", params, 40), struct.unpack_from("6I", params, 80)
        self.ring, self.sqes = mmap.mmap(self.fd, 4096), mmap.mmap(self.fd, 512, offset=0x10000000)

    def call(self, op, fd=0, offset=0, data=None, len=0, op_flags=0, flags=0, slot=0):
        address = ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value or 0
        self.sqes[:64] = struct.pack("BBHiqQIIQHHI16x", op, flags, 0, fd, offset, address, len, op_flags, 0, 0, 0, slot)
        struct.pack_into("I", self.ring, self.sq[6] + 4 * (self.n % 8), 0), struct.pack_into("I", self.ring, self.sq[1], self.n + 1)
        given(libc.syscall(426, self.fd, 1, 1, 1, None, 0) == 1, "io_uring_enter failed")
        result = struct.unpack_from("i", self.ring, self.cq[5] + 16 * (self.n % 16) + 8)[0]
        self.n += 1
        struct.pack_into("I", self.ring, self.cq[0], self.n)
        return result
