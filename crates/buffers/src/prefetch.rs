//! Asking the processor for memory before it is needed.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load all of `value` into the processor's cache, and does not wait.
///
/// Code that meets a cold object waits for one of its lines after another. After this, those waits overlap.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for a value that may be gone.
#[inline]
pub fn prefetch_address<T>(address: *const T) {
    prefetch_bytes(address.cast(), size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const i8, len: usize) {
    let offset = start.addr() % CACHE_LINE_BYTES;
    for at in (0..offset + len).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(offset).wrapping_add(at));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no stable, safe hint")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
