//! A mount's `/metrics`.

use std::path::{Path, PathBuf};

use tidewater_metrics::exposition::{MEDIA_TYPE, Page};
use tidewater_metrics::http::{self, StatusCode, respond, say};
use tidewater_mount::Stats;
use tokio::net::TcpListener;

/// Answers for ever, with the `stats` of the mount at `dir`.
pub async fn serve(
    listener: TcpListener,
    dir: PathBuf,
    stats: impl Fn() -> Stats + Clone + Send + Sync + 'static,
) {
    let answer = |(dir, stats): (PathBuf, _), request: http::Request| async move {
        match request.uri.path() {
            "/metrics" => respond(StatusCode::OK, MEDIA_TYPE, page(&dir, stats)),
            _ => say(StatusCode::NOT_FOUND, "there is only /metrics"),
        }
    };
    http::serve(listener, (dir, stats), answer).await;
}

fn page(dir: &Path, stats: impl Fn() -> Stats) -> String {
    let (mut page, stats) = (Page::new(&[("mount", &dir.display())]), stats());
    page.counter("mount_saves_total", "Versions of files that were saved.").is(stats.saves);
    page.counter("mount_saved_bytes_total", "Bytes that those saves sent.").is(stats.saved_bytes);
    page.counter("mount_failed_saves_total", "Saves that failed. A later one may have succeeded.")
        .by("errno", stats.failed_saves);
    page.counter("mount_unsaved_files_total", "Files whose last changes were never saved.")
        .is(stats.unsaved_files);
    page.counter("mount_read_retries_total", "Reads that found contents out of reach, and waited.")
        .is(stats.read_retries);
    page.counter("mount_lost_locks_total", "Exclusive locks that were lost while they were held.")
        .is(stats.lost_locks);
    page.counter("mount_disk_cache_hit_bytes_total", "Bytes that were read from --cache-dir.")
        .is(stats.disk_cache.hit_bytes);
    page.counter("mount_disk_cache_failures_total", "Times that --cache-dir could not be used.")
        .is(stats.disk_cache.failures);
    page.finish()
}
