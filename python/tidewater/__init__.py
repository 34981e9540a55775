"""An fsspec file system for ``tidewater://`` URLs."""

from ._filesystem import TidewaterFileSystem
from ._layers import guard_cached_writes, let_outages_through
from ._reading import FileReader
from ._writing import FileWriter, UnsavedFileWarning

__all__ = ["FileReader", "FileWriter", "TidewaterFileSystem", "UnsavedFileWarning"]

let_outages_through(TidewaterFileSystem)
guard_cached_writes(TidewaterFileSystem)
