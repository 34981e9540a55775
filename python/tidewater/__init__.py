"""An fsspec file system for ``tidewater://`` URLs."""

from ._filesystem import TidewaterFileSystem
from ._reading import FileReader
from ._watching import Change
from ._writing import FileWriter, UnsavedFileWarning

__all__ = ["Change", "FileReader", "FileWriter", "TidewaterFileSystem", "UnsavedFileWarning"]
