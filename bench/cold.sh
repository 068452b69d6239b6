#!/usr/bin/env bash
# A start script like baton.sh, for reads from the disk: the servers cache no bytes, and their files keep being evicted from the page cache.
set -euo pipefail
while [[ -d /proc/$$ ]]; do
  sleep 0.02
  find "$1" -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true # files come and go
done &
BATON_CACHE=0 exec "$(dirname "$0")/baton.sh" "$@"
