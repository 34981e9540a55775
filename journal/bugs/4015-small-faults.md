# 4015: small faults that outside suites and files written by hand showed

| Showed | Fix | Test |
|---|---|---|
| `init` took the region names `""`, `"east "` and `"US East/1"` | The rule for a node's name holds for a region's | `an_error_names_the_bad_key` |
| It took the paths `""`, `~/a`, `$HOME/a` and one that ends in a space | They are refused, in `disks`, `data_dir`, `mark_dir` and `add-disk` | the same |
| It took the addresses `127.0.0.1:0` and `::1:7100` | They are refused, with what to write | the same |
| A file in UTF-16 or Latin-1 got only "stream did not contain valid UTF-8" | The error names the line, and says to save as UTF-8 | `a_file_that_is_not_utf_8_is_refused_with_its_line` |
| The mtime of `/.snapshots` was always 1970 | It is the catalog's last change, which a client asks for at most once a second. A snapshot that is begun or fails moves it too: an exact time would need a new row | `4015-snapshots-directory-is-dated-1970.py` |

`wait-healthy` is 4010, and the gateway's PEM files are 4300.

Only new input is checked. A node's own file and a stored map are not, so a cluster that was founded with such a name still starts.
