"""The code blocks of the manual, for the tests that run them."""

import re

from harness import REPOSITORY_ROOT


def get_code_blocks(document, language):
    text = (REPOSITORY_ROOT / document).read_text(encoding="utf-8")
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)
    assert blocks, f"{document} has no {language} block"
    return blocks


def find_code_block(document, language, expected_text):
    """Returns the first block that contains `expected_text`."""
    blocks = [block for block in get_code_blocks(document, language) if expected_text in block]
    assert blocks, f"no {language} block of {document} contains {expected_text!r}"
    return blocks[0]


def replace_placeholders(code, replacements):
    """Fails if a placeholder is gone, because the code would then use an address of its own."""
    for placeholder, value in replacements.items():
        assert placeholder in code, f"{placeholder!r} is not in {code}"
        code = code.replace(placeholder, str(value))
    return code


def create_python_manual_script(cluster, excluded_text=None):
    """Joins the blocks of docs/python.md, except those that contain `excluded_text`."""
    blocks = get_code_blocks("docs/python.md", "python")
    script = "\n".join(block for block in blocks if not excluded_text or excluded_text not in block)
    placeholders = ("http://127.0.0.1:9100", "http://127.0.0.1:9200")
    urls = {
        f'"{text}"': repr(node.url) for text, node in zip(placeholders, cluster.nodes, strict=True)
    }
    return replace_placeholders(script, urls)
