#!/usr/bin/env bash
# A start script for bench/compare: runs six Baton servers until SIGTERM.
# Usage: baton.sh DIR BASE_PORT. $BATON names the program, and $BATON_UP holds further flags for `baton up`.
set -euo pipefail
mkdir -p "$1"
ln -s cluster.json "$1/peer.json" # dangles until every server is serving
# shellcheck disable=SC2086
exec "${BATON:-baton}" up --servers 6 --dir "$1" --port "$2" ${BATON_UP:-}
