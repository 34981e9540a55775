//! The calls on paths.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tidewater_client::{
    Client as Connected, ClusterFile, Date, Error, FsError, Id, Result, Snapshots, implied,
};

use crate::errors::{about, value_or_error};
use crate::info::{self, Info};
use crate::process::{PerProcess, wait};
use crate::reader::Reader;
use crate::watcher::Watcher;
use crate::writer::{Original, Writer};
use crate::{past, tree};

const PARALLEL_OPENS: usize = 256;

/// How often a check looks for a directory that may come and go. A guess.
const MAX_LOOKS: usize = 16;

/// The way to one region of a cluster. Each process connects at its first call, as a new client.
#[pyclass(frozen, module = "tidewater._native")]
#[derive(Clone)]
pub struct Client {
    file: Arc<ClusterFile>,
    region: Option<String>,
    timeout: Duration,
    cache_dir: Option<PathBuf>,
    cache_size: Option<u64>,
    connected: Arc<PerProcess<OnceLock<Connected>>>,
    plain_names: usize,
    /// The date that it reads at, and the view of that once a process has asked for it.
    past: Option<(Date, Arc<PerProcess<OnceLock<Connected>>>)>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        cluster: PathBuf,
        region: Option<String>,
        timeout: Duration,
        cache_dir: Option<PathBuf>,
        cache_size: Option<&str>,
    ) -> PyResult<Client> {
        let cache_size = cache_size.map(str::parse).transpose().map_err(PyValueError::new_err)?;
        let cache_size = cache_size.map(|ByteSize(size)| size);
        let file = ClusterFile::load(&cluster)
            .and_then(|file| file.region(region.as_deref()).map(drop).map(|()| file))
            .map_err(|error| PyValueError::new_err(error.to_string()))?;
        let (file, connected) = (Arc::new(file), Arc::new(PerProcess::new()));
        Ok(Client {
            file,
            region,
            timeout,
            cache_dir,
            cache_size,
            connected,
            plain_names: 0,
            past: None,
        })
    }

    fn without_links_in_last(&self, names: usize) -> Client {
        Client { plain_names: names, ..self.clone() }
    }

    fn at(&self, instant: &str) -> PyResult<Client> {
        Ok(Client {
            past: Some((past::date(instant)?, Arc::new(PerProcess::new()))),
            ..self.clone()
        })
    }

    fn link_to_follow(&self, py: Python<'_>, path: OsString) -> PyResult<OsString> {
        let target = call(py, &path, self.reading(py, &path)?.link_to_follow(path.as_bytes()))?;
        Ok(OsStr::from_bytes(&target).into())
    }

    fn stat<'py>(&self, py: Python<'py>, path: OsString, follow: bool) -> PyResult<Info<'py>> {
        let client = self.reading(py, &path)?;
        let stat = match follow {
            true => call(py, &path, client.stat(path.as_bytes())),
            false => call(py, &path, client.lstat(path.as_bytes())),
        };
        info::of_stat(py, &path, stat?)
    }

    /// What tells the directory at `path` from others. Nothing if that is a link, or a file.
    fn dir_number(&self, py: Python<'_>, path: OsString) -> PyResult<Option<u64>> {
        let stat = call(py, &path, self.reading(py, &path)?.lstat(path.as_bytes()))?;
        Ok(if let Id::Directory(dir) = stat.id { Some(dir.number()) } else { None })
    }

    /// The same for the directory that `path` leads to, and for all those above it but the root.
    fn dir_numbers_to(&self, py: Python<'_>, path: OsString) -> PyResult<Vec<u64>> {
        let dirs = call(py, &path, self.reading(py, &path)?.directories_to(path.as_bytes()))?;
        Ok(dirs.into_iter().map(|dir| dir.number()).collect())
    }

    fn list_dir<'py>(&self, py: Python<'py>, path: OsString) -> PyResult<Vec<Info<'py>>> {
        let listing = call(py, &path, self.reading(py, &path)?.list(path.as_bytes()))?;
        let entries = listing.entries.into_iter();
        entries.map(|(name, listed)| info::of_listed(py, &path, name.as_bytes(), listed)).collect()
    }

    fn list_tree<'py>(
        &self,
        py: Python<'py>,
        path: OsString,
        levels: Option<usize>,
        follow: bool,
    ) -> PyResult<Vec<Info<'py>>> {
        let (client, levels) = (self.reading(py, &path)?, levels.unwrap_or(usize::MAX));
        let tree = call(py, &path, tree::list(&client, path.as_bytes(), levels, follow))?;
        tree.into_iter().map(|found| info::of_found(py, &path, found)).collect()
    }

    fn open<'py>(&self, py: Python<'py>, paths: Vec<OsString>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let Some(first) = paths.first() else { return Ok(Vec::new()) };
        let client = self.reading(py, first)?;
        let opening: Vec<_> = paths.iter().map(|path| Reader::open(&client, path)).collect();
        let opened: Vec<_> = wait(py, stream::iter(opening).buffered(PARALLEL_OPENS).collect())?;
        let readers = opened.into_iter().map(|reader| Bound::new(py, reader?));
        Ok(readers.map(|reader| value_or_error(py, reader)).collect())
    }

    fn mode_of_copy(&self, py: Python<'_>, path: OsString) -> PyResult<u16> {
        call(py, &path, self.reading(py, &path)?.mode_of_copy(path.as_bytes()))
    }

    fn original(&self, py: Python<'_>, path: OsString) -> PyResult<Original> {
        call(py, &path, Original::find(&self.reading(py, &path)?, path.as_bytes()))
    }

    fn create(
        &self,
        py: Python<'_>,
        path: OsString,
        replace: bool,
        source_mode: Option<u16>,
    ) -> PyResult<Writer> {
        let client = self.writing(py, &path)?;
        let writer = call(py, &path, client.create_like_cp(path.as_bytes(), source_mode, replace))?;
        Writer::new(py, path, writer)
    }

    fn append(&self, py: Python<'_>, path: OsString) -> PyResult<Writer> {
        let writer = call(py, &path, self.writing(py, &path)?.append_like_shell(path.as_bytes()))?;
        Writer::new(py, path, writer)
    }

    /// Fails as the first of these saves would that cannot be made now. Each has the mode of its file, and its finished writer.
    fn check_saves(
        &self,
        py: Python<'_>,
        saves: Vec<(OsString, String, PyRef<'_, Writer>)>,
    ) -> PyResult<()> {
        let Some((first, ..)) = saves.first() else { return Ok(()) };
        let client = &self.writing(py, first)?;
        call(py, first, client.catch_up())?;
        let foresee = |(path, mode, writer): (_, _, PyRef<'_, Writer>)| {
            Ok((path, mode, writer.begun.clone(), writer.prospect(py)?.opened))
        };
        let saves: Vec<_> = saves.into_iter().map(foresee).collect::<PyResult<_>>()?;
        let check = |(path, mode, begun, opened): (OsString, String, _, _)| async move {
            let mut looks = 0;
            loop {
                looks += 1;
                let remade = implied::remake_parents(client, path.as_bytes(), &begun).await;
                let checked = match &*mode {
                    "ab" => client.check_append(path.as_bytes(), opened).await,
                    mode => client.check_save(path.as_bytes(), mode == "wb").await,
                };
                match (checked.as_ref().is_err_and(|it| it.is(FsError::NotFound)), remade) {
                    // Its directory has been pruned again, and the save will see to that.
                    (true, Ok(true)) => return Ok(()),
                    // It may have been pruned between the two looks.
                    (true, Ok(false)) if looks < MAX_LOOKS => {}
                    _ => return checked.map_err(about(&path)),
                }
            }
        };
        wait(py, stream::iter(saves).map(check).buffered(PARALLEL_OPENS).try_collect())?
    }

    /// Fails unless these saves fit in their quotas one after another. Each has the mode of its file, and its finished writer.
    fn check_room(
        &self,
        py: Python<'_>,
        saves: Vec<(OsString, String, PyRef<'_, Writer>)>,
    ) -> PyResult<()> {
        let Some((first, ..)) = saves.first() else { return Ok(()) };
        let mut planned = Vec::new();
        for (path, mode, writer) in &saves {
            let (path, bytes) = (path.as_bytes().to_vec(), writer.prospect(py)?.bytes);
            planned.push(tidewater_client::PlannedSave { path, bytes, appends: mode == "ab" });
        }
        call(py, first, self.writing(py, first)?.check_room(planned))
    }

    fn make_dir(&self, py: Python<'_>, path: OsString, mode: u16) -> PyResult<()> {
        call(py, &path, self.writing(py, &path)?.make_dir(path.as_bytes(), mode)).map(drop)
    }

    fn make_dir_all(&self, py: Python<'_>, path: OsString, mode: u16) -> PyResult<()> {
        call(py, &path, self.writing(py, &path)?.make_dir_all(path.as_bytes(), mode)).map(drop)
    }

    fn remove(&self, py: Python<'_>, path: OsString) -> PyResult<()> {
        call(py, &path, self.writing(py, &path)?.remove(path.as_bytes())).map(drop)
    }

    fn remove_dir(&self, py: Python<'_>, path: OsString) -> PyResult<()> {
        call(py, &path, self.writing(py, &path)?.remove_dir(path.as_bytes())).map(drop)
    }

    fn remove_all(&self, py: Python<'_>, path: OsString) -> PyResult<()> {
        call(py, &path, self.writing(py, &path)?.remove_all(path.as_bytes())).map(drop)
    }

    fn rename(&self, py: Python<'_>, path: OsString, to: OsString, replace: bool) -> PyResult<()> {
        let (client, from) = (self.writing(py, &path)?, path.as_bytes());
        let renamed = match replace {
            true => call(py, &path, client.rename(from, to.as_bytes())),
            false => call(py, &path, client.rename_no_replace(from, to.as_bytes())),
        };
        renamed.map(drop).or_else(|error| error.value(py).setattr("filename2", to).and(Err(error)))
    }

    fn symlink(&self, py: Python<'_>, target: OsString, path: OsString) -> PyResult<()> {
        let client = self.writing(py, &path)?;
        call(py, &path, client.symlink(target.as_bytes(), path.as_bytes())).map(drop)
    }

    fn chmod(&self, py: Python<'_>, path: OsString, mode: u16) -> PyResult<()> {
        call(py, &path, self.writing(py, &path)?.chmod(path.as_bytes(), mode)).map(drop)
    }

    /// For the reads that prepare a write at `path`. False in the primary, which is never behind.
    fn catch_up(&self, py: Python<'_>, path: OsString) -> PyResult<bool> {
        let client = self.writing(py, &path)?;
        call(py, &path, client.catch_up()).map(|()| !client.is_in_primary())
    }

    fn create_snapshot(&self, py: Python<'_>, path: OsString, name: OsString) -> PyResult<()> {
        let client = self.writing(py, &path)?;
        call(py, &path, Snapshots::of(&client).create(path.as_bytes(), name.as_bytes())).map(drop)
    }

    fn delete_snapshot(&self, py: Python<'_>, name: OsString) -> PyResult<()> {
        let client = self.writing(py, &name)?;
        call(py, &name, Snapshots::of(&client).delete(name.as_bytes())).map(drop)
    }

    fn snapshots<'py>(&self, py: Python<'py>) -> PyResult<Vec<Info<'py>>> {
        let path = OsStr::new("/.snapshots");
        let snapshots = call(py, path, Snapshots::of(&self.reading(py, path)?).list())?.value;
        snapshots.iter().map(|snapshot| info::of_snapshot(py, snapshot)).collect()
    }

    fn watch(&self, py: Python<'_>, path: OsString, cursor: Option<&str>) -> PyResult<Watcher> {
        let client = self.reading(py, &path)?;
        let new = tidewater_client::Watcher::new(&client, path.as_bytes(), cursor);
        match wait(py, new)? {
            Err(Error::Config(why)) => Err(PyValueError::new_err(why)),
            watcher => Ok(Watcher::new(path.clone(), watcher.map_err(about(&path))?)),
        }
    }

    fn sync(&self, py: Python<'_>) -> PyResult<()> {
        let root = OsStr::new("/");
        call(py, root, self.reading(py, root)?.sync()).map(drop)
    }

    fn sync_replicated(&self, py: Python<'_>, path: OsString) -> PyResult<()> {
        call(py, &path, self.reading(py, &path)?.sync_replicated(path.as_bytes())).map(drop)
    }
}

impl Client {
    fn reading(&self, py: Python<'_>, path: &OsStr) -> PyResult<Connected> {
        self.connect(py)?.map_err(about(path))
    }

    fn writing(&self, py: Python<'_>, path: &OsStr) -> PyResult<Connected> {
        self.connect(py)?.map_err(Error::before_write).map_err(about(path))
    }

    fn connect(&self, py: Python<'_>) -> PyResult<Result<Connected>> {
        let present = self.connect_to_present(py)?;
        let (Some((date, view)), Ok(client)) = (&self.past, &present) else { return Ok(present) };
        let view = view.get(py, || Ok(OnceLock::new()))?;
        let past = match view.get() {
            Some(past) => Ok(past),
            None => wait(py, client.at_date(*date))?.map(|past| view.get_or_init(|| past)),
        };
        Ok(past.map(|past| past.without_links_in_last(self.plain_names)))
    }

    /// Threads that come at once each connect, so none waits out another's timeout. The first wins.
    fn connect_to_present(&self, py: Python<'_>) -> PyResult<Result<Connected>> {
        let connected = self.connected.get(py, || Ok(OnceLock::new()))?;
        if let Some(client) = connected.get() {
            return Ok(Ok(client.without_links_in_last(self.plain_names)));
        }
        let new = wait(py, Connected::from_file(&self.file, self.region.as_deref(), self.timeout))?;
        let new = new.and_then(|new| match self.cache_dir.clone() {
            Some(directory) => new.cache_on_disk(directory, self.cache_size).map(|_| new),
            None => Ok(new),
        });
        if let Ok(new) = &new {
            crate::exit::wait_for(py, new)?;
        }
        Ok(new.map(|new| connected.get_or_init(|| new).without_links_in_last(self.plain_names)))
    }
}

pub fn call<T: Send>(
    py: Python<'_>,
    path: &OsStr,
    work: impl Future<Output = Result<T>> + Send,
) -> PyResult<T> {
    wait(py, work)?.map_err(about(path))
}
