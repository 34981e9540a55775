//! Commands that take several paths.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tidewater_client::Error;

use crate::exit::{Exit, complain};

/// The most symbolic links that are followed from one path, as in Linux.
pub const MAX_LINKS: usize = 40;

/// Goes on past a definite no, as coreutils do, and exits with 1 at the end. Any other error ends the
/// command at once, since it would come again for each path, and its exit code must not be lost.
#[derive(Default)]
pub struct Refusals {
    any: bool,
}

impl Refusals {
    /// The value, or `None` once the no has been printed.
    pub fn note<T>(
        &mut self,
        path: &Path,
        result: Result<T, impl Into<anyhow::Error>>,
    ) -> Result<Option<T>> {
        match result.map_err(Into::into).with_context(|| path.display().to_string()) {
            Err(error) if matches!(error.downcast_ref(), Some(Error::FsError(..))) => {
                complain(&error);
                self.any = true;
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    pub fn end(self) -> Result<()> {
        if self.any {
            bail!(Exit::no(""));
        }
        Ok(())
    }
}

/// Does `work` for each path in turn.
pub async fn for_each<T, E: Into<anyhow::Error>>(
    paths: &[PathBuf],
    mut work: impl AsyncFnMut(&Path) -> Result<T, E>,
) -> Result<()> {
    let mut refusals = Refusals::default();
    for path in paths {
        refusals.note(path, work(path).await)?;
    }
    refusals.end()
}

/// Parts the last operand from those before it. As two arguments, clap would allow no option between them.
pub fn sources_and_target(operands: &[PathBuf]) -> Result<(&[PathBuf], &Path)> {
    match operands {
        [sources @ .., target] if !sources.is_empty() => Ok((sources, target)),
        _ => bail!(Exit::usage("a source and a destination are required")),
    }
}

/// Where `source` goes: to `target`, or into it if it is one of several or `target` ends with a slash.
pub fn destination(source: &Path, sources: usize, target: &Path) -> PathBuf {
    let is_into = sources > 1 || target.as_os_str().as_encoded_bytes().ends_with(b"/");
    source.file_name().filter(|_| is_into).map_or(target.to_owned(), |name| target.join(name))
}

/// The [`destination`] of each source. Two that share one are refused, since the second would replace the first.
pub fn destinations(sources: &[PathBuf], target: &Path) -> Result<Vec<PathBuf>> {
    let all: Vec<_> = sources.iter().map(|it| destination(it, sources.len(), target)).collect();
    let mut taken = Taken::default();
    all.iter().zip(sources).try_for_each(|(to, from)| taken.take(to, from))?;
    Ok(all)
}

/// The places that one command fills, each with its source.
#[derive(Default)]
pub struct Taken(HashMap<PathBuf, PathBuf>);

impl Taken {
    /// Refuses a second source for one place. The same source twice loses nothing.
    pub fn take(&mut self, place: &Path, source: &Path) -> Result<()> {
        if self.0.entry(place.to_owned()).or_insert_with(|| source.to_owned()) != source {
            bail!(Exit::no(format!("two of the sources would be {}", place.display())));
        }
        Ok(())
    }
}

/// `path` from the root, without doubled or final slashes.
pub fn absolute(path: &Path) -> PathBuf {
    Path::new("/").join(path).components().collect()
}
