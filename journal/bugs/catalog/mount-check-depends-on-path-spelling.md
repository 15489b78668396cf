# The check for a missing mount depended on the spelling of `--config`

A model tester of the operator's tools unmounted a relative `data_dir`, and started the node with `--config ../node.toml` instead of the absolute path.
The node started on the empty mount point and reported the loss of its intact copies.

`KEY_FILE.mount` applies only to the `data_dir` that it records, and the two paths were compared without resolving `..` or symbolic links. Both are now resolved
at the comparison, lexically where a component does not exist. The file's content is unchanged, so the files of earlier releases still apply.

The test is `unmounted_disk_is_refused_under_every_spelling_of_its_path`. The fix has no known cost.
