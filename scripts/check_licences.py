"""Fails unless every dependency, of Rust or of the SDK, can be used under a licence that sits well with Apache-2.0."""

import json
import re
import subprocess
import sys
from pathlib import Path

ALLOWED = {
    "0BSD", "Apache-2.0", "Apache-2.0 WITH LLVM-exception", "BSD-2-Clause", "BSD-3-Clause", "BSL-1.0", "CC0-1.0",
    "CDLA-Permissive-2.0", "ISC", "MIT", "MIT-0", "Unicode-3.0", "Unlicense", "Zlib",
}


def is_allowed(expression):
    """Evaluates an SPDX expression from its innermost brackets outwards. Older crates write OR as a slash."""
    while inner := re.search(r"\(([^()]*)\)", expression):
        expression = expression.replace(inner[0], "MIT" if is_allowed(inner[1]) else "refused")
    choices = re.split(r" OR |/", expression)
    return any(all(term.strip() in ALLOWED for term in choice.split(" AND ")) for choice in choices)


assert is_allowed("(GPL-3.0 OR MIT) AND ISC") and not is_allowed("(MIT OR ISC) AND GPL-3.0") and not is_allowed("")

crates = json.loads(subprocess.check_output(["cargo", "metadata", "--locked", "--format-version", "1"]))["packages"]
modules = json.loads(Path("sdk/package-lock.json").read_text())["packages"]
licences = [(crate["name"], crate["license"]) for crate in crates]
licences += [(name, module.get("license")) for name, module in modules.items()]
refused = [f"{name}: {licence}" for name, licence in licences if not is_allowed(licence or "")]
if refused:
    sys.exit("these licences are not on the list in scripts/check_licences.py:\n" + "\n".join(refused))
print(f"{len(licences)} packages, all under permissive licences")
