# shellcheck shell=bash
# Runs stages side by side. Each has a log of its own, which is printed whole at the end.

logs=target/ci
rm -rf "$logs"
mkdir -p "$logs"
names=()
declare -A pids

# stage NAME COMMAND...
stage() {
    local name=$1
    shift
    (
        status=0 TIMEFORMAT='%0R s, with %0U s of user CPU'
        { time "$@" </dev/null >"$logs/$name.log" 2>&1; } 2>"$logs/$name.time" || status=$?
        verdict=$([ $status = 0 ] && echo passed || echo FAILED)
        echo "$verdict: $name, in $(tail -n 1 "$logs/$name.time") ($logs/$name.log)" | tee "$logs/$name.verdict"
        exit $status
    ) &
    names+=("$name")
    pids[$name]=$!
}

# Waits for a stage, and says whether it passed.
passes() { wait "${pids[$1]}"; }

# Waits for all stages, and fails if any did. Those that failed are printed last.
finish() {
    local name passed=() failed=()
    for name in "${names[@]}"; do
        if passes "$name"; then passed+=("$name"); else failed+=("$name"); fi
    done
    for name in "${passed[@]}" "${failed[@]}"; do
        printf '\n===== %s\n' "$(cat "$logs/$name.verdict")"
        cat "$logs/$name.log"
    done
    printf '\n===== All stages, after %s s\n' "$SECONDS"
    for name in "${passed[@]}" "${failed[@]}"; do cat "$logs/$name.verdict"; done
    [ ${#failed[@]} = 0 ]
}

# Without job control, stages would inherit an ignored SIGINT, and tests of it would fail.
set -m
trap 'for pid in $(jobs -p); do kill -- "-$pid"; done; exit 1' INT TERM HUP
