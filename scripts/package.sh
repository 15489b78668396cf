#!/usr/bin/env bash
# Builds dist/zinvault-VERSION-ARCHITECTURE.tar.gz with the binary, the manual, the journal and the systemd unit.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
binary=$(realpath "$ZINVAULT")
cd "$(dirname "$0")/.."
name=$("$binary" --version | tr ' ' -)-$(uname -m)
mkdir -p "dist/$name"
install "$binary" "dist/$name/zinvault"
cp -r README.md CHANGELOG.md LICENSE docs journal deploy vectors "dist/$name"
tar -czf "dist/$name.tar.gz" -C dist --remove-files "$name"
echo "dist/$name.tar.gz"
