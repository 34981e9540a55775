# 1420: a benchmark with a user's credential reported right answers as wrong

`scripts/bench-crowd --users` ended with thousands of wrong answers, such as "was made as File(…), but is File(8…)". The cluster was right. The final audit lists directories at one instant, and a user
is shown only veiled ids in a listing of the past. The audit compared those with the real ids.

It now also accepts the hash of the very id that it expects, and no other. The test is `a_veiled_id_stands_for_its_own_file_only` in `crates/bench/src/audit.rs`.
