"""A drop of an earlier release does not show whether its transaction has bound a name."""

import pytest
from harness import DEED, format_path


@pytest.mark.parametrize("previous_deed", ["0.5.0"], indirect=True)
def test_earlier_merge_is_not_undone_beside_its_output(previous_deed, start_node):
    node = start_node(previous_deed, "previous")
    put = {"type": "put", "namespace": "t", "empty": True}
    node.commit(put | {"name": "day/source"}).expect(200)
    drop = {"type": "drop", "namespace": "t", "prefix": "day/"}
    drop_id = node.commit(drop, put | {"name": "merged"}).expect(200).json["operation_id"]
    node.kill()
    node = start_node(DEED, "current")
    undo = {"to_namespace": "t", "before": drop_id, "prefix": "day/", "keep_existing": True}
    response = node.request("POST", format_path("t", "restores"), undo).expect(412)
    assert "--restart" in response.json["message"]
    assert node.list_names("t") == ["merged"]
