#!/usr/bin/env python3
"""An mdBook preprocessor that lets the pages in docs/ read well both in the repository and in the book.

- A link to a file outside docs/, such as a journal entry, would lead nowhere in the book. It is pointed at
  $TRELLIS_SOURCE_URL, where the repository's files can be browsed, or else at this checkout.
- A block of commands that opens with "```sh north, east" is run by those firms. Markdown hides those words, so they
  become a caption.
"""

import json
import os
import posixpath
import re
import sys
from pathlib import Path


def rewrite(page, source_url):
    folder = posixpath.dirname(posixpath.join("docs", page["path"]))

    def link(match):
        target = posixpath.normpath(posixpath.join(folder, match[1]))
        return match[0] if target.startswith("docs/") else f"]({source_url}/{target})"

    def caption(match):
        return f'<p class="run-by">Run by {match[1].replace("each", "each firm")}:</p>\n\n```sh'

    text = re.sub(r"\]\((\.\./[^)]*)\)", link, page["content"])
    page["content"] = re.sub(r"^```sh (.+)$", caption, text, flags=re.MULTILINE)


def pages(items):
    for item in items:
        if isinstance(item, dict) and "Chapter" in item:
            yield item["Chapter"]
            yield from pages(item["Chapter"]["sub_items"])


if sys.argv[1:2] != ["supports"]:
    context, book = json.load(sys.stdin)
    checkout = Path(context["root"]).resolve().as_uri()
    for page in pages(book["items"]):
        rewrite(page, os.environ.get("TRELLIS_SOURCE_URL", checkout))
    json.dump(book, sys.stdout)
