"""An fsspec file system for ``tidewater://`` URLs."""

from ._blocks import guard_blocks
from ._caches import guard_cached_writes, let_caches_stack
from ._downloads import guard_downloads
from ._filesystem import TidewaterFileSystem
from ._layers import catch_up_mappers, let_outages_through
from ._reading import FileReader
from ._writing import FileWriter, UnsavedFileWarning

__all__ = ["FileReader", "FileWriter", "TidewaterFileSystem", "UnsavedFileWarning"]

let_outages_through()
catch_up_mappers()
guard_downloads()
guard_blocks()
guard_cached_writes()
let_caches_stack()
