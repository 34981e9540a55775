# An import that stops opens unfilled directories

After a full cluster had ended an import, a directory with one of its four files had mode 755. The step that let go of it last gave it its attributes, though another had failed.
Now no directory is finished once the import has stopped.

The test is `a_full_cluster_leaves_unfilled_directories_closed` in `crates/cli/tests/e2e/import.rs`.
Its first form, with one flat directory, passed without the fix, since a failed step was the last there. With 100 directories of one large and five small files in a full cluster, 84 to 100 were open in five runs before the fix, and none in two after it.
