#![allow(unsafe_code, missing_docs)]
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use parking_lot::Mutex;
static F: AtomicU32 = AtomicU32::new(67);
pub static IDLE: Mutex<Option<std::time::Instant>> = Mutex::new(None);
static C: Mutex<std::collections::BTreeMap<(&'static str, u8, u8), u64>> = Mutex::new(std::collections::BTreeMap::new());
pub fn on(bit: u32) -> bool { F.load(Relaxed) >> bit & 1 == 1 }
pub fn count(a: &'static str, b: u8, c: u8) { if on(15) { *C.lock().entry((a, b, c)).or_default() += 1; } }
pub fn is_storage() -> bool { static S: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::args().any(|it| it.contains("-storage"))); *S }
unsafe extern "C" { fn madvise(a: usize, l: usize, k: i32) -> i32; }
pub fn tick(solo: bool) {
    use std::os::unix::fs::FileExt;
    static FILE: std::sync::LazyLock<Option<std::fs::File>> = std::sync::LazyLock::new(|| std::fs::File::open(std::env::var("XFLAGS").ok()?).ok());
    let Some(file) = &*FILE else { return };
    let mut b = [0; 4];
    _ = file.read_at(&mut b, 0);
    let new = u32::from_le_bytes(b);
    let changed = F.swap(new, Relaxed) ^ new;
    count("solo", solo as u8, 0);
    if changed & 4 != 0 {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let (a, z) = maps.lines().find(|it| it.contains("r-xp")).unwrap().split(' ').next().unwrap().split_once('-').unwrap();
        let [a, z] = [a, z].map(|it| usize::from_str_radix(it, 16).unwrap());
        for k in if on(2) { [14, 25] } else { [15, 4] } { unsafe { madvise(a, z - a, k) }; }
    }
    if changed >> 15 & 1 == 1 && !on(15) {
        let text: String = std::mem::take(&mut *C.lock()).iter().map(|((a, b, c), n)| format!("{a}:{b}:{:?} {n}\n", tidewater_protocol::Method::from_number(*c))).collect();
        _ = std::fs::write(format!("{}.{}", std::env::var("XFLAGS").unwrap(), std::process::id()), text);
    }
}
