#!/usr/bin/env bash
# Runs storms at 70% of capacity with heavy-tailed sizes, and prints a line for each. It needs jq.
# Usage: storms.sh 'DEMO FLAGS'...     ($BATON is the program, built with -tags inject; results go to $RESULTS)
set -uo pipefail
results=${RESULTS:-compare-results}
mkdir -p "$results"
for flags; do
  json=$results/storm${flags//[ \/]/}.json
  # shellcheck disable=SC2086
  "${BATON:-./baton}" demo --share 0.7 --size 12KB --tail 1.2 --second-move=false --avoid-victim --json $flags >"$json" 2>"${json%.json}.log" ||
    tail -n 1 "${json%.json}.log"
  jq -r --arg flags "$flags" 'def r: . * 10 | round / 10; "\($flags): \(.offered_ops_per_second | round)/s" +
    " p99.9 \(.span.p999_ms | r) max \(.span.max_ms | round) ms, failed \(.load.failed)," +
    " settled \(.settled_seconds | r) complete \(.complete_seconds | r) s"' "$json"
done
