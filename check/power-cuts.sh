#!/bin/bash
# Cuts the power of two servers and six phones under load, and judges what their clients were told.
#
#   sudo check/power-cuts.sh LIFEBOAT CHECK DIR [CUTS] [SEED]
#
# DIR is made, and keeps the record and processes.log.
# Each "machine" is an ext4 image on a loop device. A cut kills its processes and goes on from the image as it is
# then, so all that was only in the page cache is gone. Needs Linux, util-linux, e2fsprogs, iproute2 and curl.
set -euo pipefail
if [ $$ != 1 ]; then # namespaces of its own: no mount, route or process outlives it
	exec unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
lifeboat=$(realpath "$1") check=$(realpath "$2") cuts=${4:-60} RANDOM=${5:-1} rate=8
mkdir "$3" && cd "$3"
exec 3>&1 >>processes.log 2>&1
set -m

servers=(a b) wards=(w1 w2 w3) machines=(a b w1 w2 w3)
declare -A address=([a]=127.0.1.1 [b]=127.0.1.2) other=([a]=b [b]=a) group

url() { echo "https://${address[$1]}:7443"; }
fault() { echo "$SECONDS s  $*" >&3 && echo "# $*" && "$check" fault "$1"; }
is_server() { [ -n "${address[$1]:-}" ]; }
plug() { mount -o loop,commit=600 "$1.img" "$1"; }
format() { mkdir -p "$1" && rm -f "$1.img" && mkfs.ext4 -q -b 4096 "$1.img" 96M && plug "$1"; }

serve() { # only a blank disk is given the kit: any other must get its key back from a phone or the other server
	local kit=()
	[ -d "$1/data/tokens" ] || kit=(--kit kit)
	"$lifeboat" serve --data "$1/data" "${kit[@]}" --listen "${address[$1]}:7443" --peer "$(url "${other[$1]}")" --no-mdns &
	until [ -f "$1/data/control" ]; do sleep 0.05; done
	[ -d "$1/data/tokens" ] || { cp -r tokens "$1/data/" && sync -f "$1/data"; } # the outside system has one token
	wait
}

work() { # a ward's second phone has little room, so it prunes
	for phone in "$1x:16MB" "$1y:1MB"; do
		"$check" phone -lifeboat "$lifeboat" -name "${phone%:*}" -rate "$rate" -seed "$2${#phone}" -- \
			--data "$1/${phone%:*}" --budget "${phone#*:}" --sync 5s --no-mdns &
	done
	wait
}

start() {
	local seed=$RANDOM
	for m; do
		if is_server "$m"; then serve "$m" & else work "$m" "$seed${m#w}" & fi
		group[$m]=$!
	done
}

signal() { for m in "${@:2}"; do kill "-$1" -- "-${group[$m]}"; done; }

stop() {
	signal KILL "$@" || true # one that has died by itself will be missed at the end
	for m; do while kill -0 -- "-${group[$m]}" 2>/dev/null; do sleep 0.01; done; done
}

cut_power() {
	stop "$@"
	for m; do cp --sparse=always "$m.img" "$m.cut"; done
	for m; do umount "$m" && mv "$m.cut" "$m.img" && plug "$m"; done
}

inspect() { # before anything can mend it; phones' copies are counted only if all were cut together
	if is_server "$1"; then
		"$check" disk -lifeboat "$lifeboat" -data "$1/data" -kit kit -verify
		"$check" disk -lifeboat "$lifeboat" -data "$1/data" -kit kit -of "$(url "$1")"
		return
	fi
	for phone in "$1x" "$1y"; do
		"$check" disk -lifeboat "$lifeboat" -data "$1/$phone" -verify
		[ -z "${2:-}" ] || "$check" disk -lifeboat "$lifeboat" -data "$1/$phone" -of "$phone" -round "$2"
	done
}

cut_one() { fault "power cut" "$1" && cut_power "$1" && inspect "$1" && start "$1"; }

cut_all() {
	fault "power cut everywhere" && cut_power "${machines[@]}"
	for m in "${machines[@]}"; do inspect "$m" "$1"; done
	start "${machines[@]}"
}

unreachable() { # every packet to these servers is dropped, and a ward loses power meanwhile
	fault "servers unreachable" "$@"
	for m; do ip rule add priority 1 to "${address[$m]}" blackhole; done
	sleep 6 && cut_one "${wards[RANDOM % 3]}" && sleep 1
	for m; do ip rule del priority 1; done
}

freeze() { fault "machine frozen" "$1" && signal STOP "$1" && sleep 7 && signal CONT "$1"; }

fill() { # and the power goes while it is full
	fault "disk full" "$1"
	cat /dev/zero >"$1/filler" || sync -f "$1"
	sleep 7 && fault "power cut" "$1" && cut_power "$1" && inspect "$1" && start "$1" && sleep 2
	rm "$1/filler"
}

destroy() {
	fault "both servers destroyed, and a power cut on every phone" && cut_power "${machines[@]}"
	for m in "${servers[@]}"; do umount "$m" && format "$m"; done
	start "${machines[@]}" && sleep 5
}

found() {
	ip link set lo up && ip rule add priority 2 lookup local && ip rule del priority 0
	for m in "${machines[@]}"; do format "$m"; done
	"$lifeboat" init --data a/data --kit kit --name Check
	LIFEBOAT_TOKEN=$("$lifeboat" token --data a/data --name check) && export LIFEBOAT_TOKEN && cp -r a/data/tokens .
	start a
	curl -sk --retry 20 --retry-connrefused "$(url a)/ca.crt" >site.crt
	for m in "${wards[@]}"; do
		for phone in "${m}x" "${m}y"; do
			"$lifeboat" phone join --data "$m/$phone" "$("$lifeboat" invite --data a/data --name "$phone" --ward "$m")"
		done
	done
	start b "${wards[@]}"
	"$check" watch "$(url a)" "$(url b)" &
	group[outside]=$!
}

trap '"$check" judge >&3 2>&3' EXIT # a run that stops early has no final history, and fails
found
for ((i = 1; i <= cuts; i++)); do
	sleep "1.$((RANDOM % 10))"
	if ((i % 2)); then cut_one "${servers[RANDOM % 2]}"; else cut_one "${wards[RANDOM % 3]}"; fi
	((i % 5)) || { sleep 4 && cut_all "$i"; }
	case $((i % 60)) in
	4 | 34) unreachable a b ;;
	8) unreachable a ;;
	38) unreachable b ;;
	12 | 42) freeze a && freeze b ;;
	16) freeze w1 ;;
	22) fill a && fill b ;;
	46) fill w2 ;;
	28 | 56) destroy ;;
	esac
done
stop outside "${wards[@]}" && rate=0 && start "${wards[@]}"
"$check" settle "$(url a)" "$(url b)" >&3 2>&3
