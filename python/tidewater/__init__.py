"""An fsspec file system for ``tidewater://`` URLs."""

from ._filesystem import TidewaterFileSystem
from ._layers import let_outages_through
from ._reading import FileReader
from ._writing import FileWriter, UnsavedFileWarning

__all__ = ["FileReader", "FileWriter", "TidewaterFileSystem", "UnsavedFileWarning"]

let_outages_through(TidewaterFileSystem)
