"""The examples of docs/python.md, run in order as one program."""

import re

from conftest import REPOSITORY


def test_the_examples_run(cluster, tmp_path, monkeypatch):
    page = (REPOSITORY / "docs/python.md").read_text()
    (tmp_path / "demo").symlink_to(cluster.parent)
    monkeypatch.chdir(tmp_path)
    names = {}
    for example in re.findall(r"^```python\n(.*?)^```", page, re.DOTALL | re.MULTILINE):
        exec(example, names)
    assert names["proof"].outcome == "approved"
