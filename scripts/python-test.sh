#!/usr/bin/env bash
# Usage: scripts/python-test.sh [--build-only]
# Builds the Python package's wheel, installs it outside the checkout, checks its types, and tests it on a local network.
set -euo pipefail

cd "$(dirname "$0")/.."
package=$PWD/crates/zinvault-python
environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
export PATH=$environment/bin:$PATH
pip install --quiet --requirement "$package/tests/requirements.txt"
nice -n 19 maturin build --locked --profile dev --manifest-path "$package/Cargo.toml" --target-dir target/wheel \
    --out "$environment"
pip install --quiet "$environment"/*.whl
(cd "$environment" && mypy --strict "$package/python" && python -m mypy.stubtest zinvault)
[[ ${1-} != --build-only ]] || exit 0
cargo test --locked --workspace --test cluster -- --ignored python_package::
