# An abort outside the home refused a committed operation

**Found by** a model-run review, on commit 88ec309.

It shares its cause, its fix and its tests with [the operation of a restored part](restored_part_operation_is_refused.md) and
[ids in other namespaces](operation_id_reused_in_other_namespace.md).
