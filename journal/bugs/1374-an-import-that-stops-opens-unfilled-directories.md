# An import that stops opens unfilled directories

After a full cluster had ended an import, the top and a directory with one of its four files had mode 755. The steps that were passed over let go of their directory as if they were done, and the last gave it its attributes.
Now no directory is finished once the import has stopped.

The test is `a_full_cluster_leaves_unfilled_directories_closed` in `crates/cli/tests/e2e/import.rs`.
