"""Prints a network file shaped like Meridian's, with another number of validators: make_network.py 250

The charter, the regions and the top tier of 13 firms are Meridian's. Every firm trusts that tier, an outer firm also
itself and a few other outer firms, and each needs all but four of those that it trusts.
"""

import json
import random
import sys
import tomllib
from pathlib import Path

TOP_FIRMS = 13
FIRM_VALIDATORS = 3


def make_network(validators):
    if validators < TOP_FIRMS * FIRM_VALIDATORS:
        sys.exit(f"the top tier alone has {TOP_FIRMS * FIRM_VALIDATORS} validators; networks/small.toml is smaller")
    meridian = (Path(__file__).parent.parent / "networks/meridian.toml").read_text()
    models = tomllib.loads(meridian)["firm"]
    regions = list(dict.fromkeys(firm["region"] for firm in models))
    sizes = [min(FIRM_VALIDATORS, left) for left in range(validators, 0, -FIRM_VALIDATORS)]
    names = [f"m{number + 1:02}" for number in range(len(sizes))]
    top, outer, rng = names[:TOP_FIRMS], names[TOP_FIRMS:], random.Random(validators)
    lines = [meridian[meridian.index("[charter]"):meridian.index("[[firm]]")].strip()]
    for number, (name, size) in enumerate(zip(names, sizes)):
        # Meridian's top tier has its partners among the first seven outer firms, which trust only that tier.
        candidates, most = (outer[:7], 3) if name in top else (outer, 0 if name in outer[:7] else 6)
        partners = rng.sample(candidates, min(rng.randint(0, most), len(candidates)))
        trusts = sorted({*top, name, *partners})
        firm = {
            "name": name,
            "tier": "top" if name in top else "outer",
            "region": regions[number % len(regions)],
            "validators": size,
            "watchers": models[number]["watchers"] if name in top else 0,
            "trusts": trusts,
            "need": len(trusts) - 4,
        }
        lines += ["", "[[firm]]", *(f"{key} = {json.dumps(value)}" for key, value in firm.items())]
    return "\n".join(lines)


if __name__ == "__main__":
    print(make_network(int(sys.argv[1])))
