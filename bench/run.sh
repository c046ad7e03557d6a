#!/bin/sh
# Runs the baselines and Lifeboat on one scenario, at a twentieth of its size and then whole. See README.md.
# Usage, from the repository's root: bench/run.sh SCENARIO.json COUCHDB_RELEASE_FOLDER
set -eu
scenario=${1:?give a scenario file}
couchdb=${2:?give the folder with CouchDB bin/couchdb and etc/default.ini}

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work" ./bench/baselines ./cmd/lifeboat
baselines() { "$work/baselines" -couchdb "$couchdb" "$@"; }

echo "# a twentieth"
baselines -scale 0.05 "$scenario" scenario >"$work/small.json"
baselines "$work/small.json" one-copy push-all couch-fullest couch-all
"$work/lifeboat" drill --json "$work/small.json"

echo "# full size"
baselines "$scenario" one-copy couch-fullest
baselines -speedup 10 "$scenario" push-all
"$work/lifeboat" drill --json "$scenario"
