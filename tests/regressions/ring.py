"""For the scripts that write through an io_uring."""
import ctypes, mmap, os, struct
from rig import given

libc = ctypes.CDLL(None, use_errno=True)

class Ring:
    """An io_uring that makes one call at a time."""
    def __init__(self, setup_flags=0):
        params = ctypes.create_string_buffer(struct.pack("8xI", setup_flags), 120)
        self.fd, self.n, self.done = libc.syscall(425, 8, params), 0, 0
        given(self.fd >= 0, "this kernel has no io_uring")
        self.sq, self.cq = struct.unpack_from("7I", params, 40), struct.unpack_from("6I", params, 80)
        self.ring, self.sqes = mmap.mmap(self.fd, 4096), mmap.mmap(self.fd, 512, offset=0x10000000)

    def call(self, op, fd=0, offset=0, data=None, len=0, op_flags=0, flags=0, slot=0, waits=True):
        address = data if isinstance(data, int) else ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value or 0
        self.sqes[:64] = struct.pack("BBHiqQIIQHHI16x", op, flags, 0, fd, offset, address, len, op_flags, self.n + 1, 0, 0, slot)
        struct.pack_into("I", self.ring, self.sq[6] + 4 * (self.n % 8), 0), struct.pack_into("I", self.ring, self.sq[1], self.n + 1)
        given(libc.syscall(426, self.fd, 1, int(waits), 1, None, 0) == 1, "io_uring_enter failed")
        self.n += 1
        # A call that was not waited for may end at any time, so each result is matched to its call by number.
        while waits:
            while struct.unpack_from("I", self.ring, self.cq[1])[0] == self.done:
                libc.syscall(426, self.fd, 0, 1, 1, None, 0)
            number, result = struct.unpack_from("Qi", self.ring, self.cq[5] + 16 * (self.done % 16))
            self.done += 1
            struct.pack_into("I", self.ring, self.cq[0], self.done)
            if number == self.n:
                return result


class Files(Ring):
    """A ring with two direct descriptors, numbered from 0."""
    OPENAT, CLOSE, WRITE, SPLICE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 30, 1, 2

    def __init__(self, setup_flags=0):
        super().__init__(setup_flags)
        given(libc.syscall(427, self.fd, self.REGISTER_FILES, struct.pack("2i", -1, -1), 2) == 0, "no table of direct descriptors")

    def open(self, path, flags=os.O_WRONLY | os.O_DSYNC, number=0):
        """A mount gives a direct descriptor that can write only with `O_DSYNC`."""
        given(self.call(self.OPENAT, -100, 0, bytes(path), 0o644, flags, slot=number + 1) == 0, "the open failed")

    def write(self, data, number=0):
        given(self.call(self.WRITE, number, 0, data, len(data), flags=self.FIXED_FILE) == len(data), "the write failed")

    def close(self, number=0):
        given(self.call(self.CLOSE, slot=number + 1) == 0, "the close failed")
