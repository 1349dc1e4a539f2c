# The stages of `./dev test`, which reads this file. tests/README.md describes them.
# shellcheck shell=bash

# The parts that run in ordinary processes. The runtime leaves no room for a sanitizer.
SANITIZED=(base config tcp log link service volume replica gateway simulation)
THREADED=(base log link volume gateway)
RELEASES=(0.2.0 0.3.0 0.4.0 0.5.0 0.6.0 0.7.0)
# These need no servers but diod and Redis.
QUICK_FILES=(tests/cluster/test_{main_job,files,deaths,restart,operations,mistakes}.py)
# A folder in src/ may include only itself and those before it.
LAYERS=(base config tcp log{,/protocol,/disk} link/{transport,gateway}
  service fleet volume view shares{,/agent} runtime/{channel,driver} check
  replica{/group,/commit,/policy,/server,,/process} gateway machine lab cli{,/upgrade}
  runtime/{host,code,carrier,kernel,io,fs,net,memory,process,checkpoint,loop})
FUZZ_SECONDS=${FUZZ_SECONDS:-10}
RESULTS=$PWD/build/test-results

files() {
  git ls-files --cached --others --exclude-standard -- "$@"
}

# scripts PATTERN: the files whose first line names such an interpreter.
scripts() {
  git grep --untracked -n -E "^#!.*$1" | sed -n 's/:1:#!.*//p'
}

stage_format() {
  files '*.cc' '*.h' | xargs clang-format --dry-run -Werror
}

check_layers() {
  git grep --untracked -n '^#include ".*/' src | awk -F '[:"]' -v layers="${LAYERS[*]}" '
    function rank(path) { sub(/^src\//, "", path); sub(/\/[^\/]*$/, "", path); return ranks[path] }
    BEGIN { for (i = split(layers, names, " "); i > 0; i--) ranks[names[i]] = i }
    !rank($1) || rank($4) > rank($1) { print $0 " breaks the order of LAYERS"; failed = 1 }
    END { exit failed }'
}

stage_lint() {
  check_layers
  { files '*.py' && scripts python; } | sort -u | xargs /usr/bin/python3 -m flake8
  { files '*.py' && scripts python; } | sort -u | grep -v ^tests/ | xargs /usr/bin/python3 -m mypy
  { files '*.sh' '*.bash' && scripts '(/|ba)sh$'; } | sort -u | xargs shellcheck
}

# run_ctest FOLDER [CTEST OPTIONS]: leaves the programs that run in real time to the timed stage.
run_ctest() {
  local folder=$1 launcher=()
  # Sanitizers cannot cope with the wider address randomisation of recent kernels.
  [[ $folder == build ]] || launcher=(setarch -R)
  tests/runner/on-own-disk "${launcher[@]}" ctest --test-dir "$folder" -j "$JOBS" -LE timed \
    --output-on-failure --no-tests=error --timeout 1800 --output-junit "$RESULTS/$folder.xml" "${@:2}"
}

# Compiling gives way to the cluster tests beside it.
compile() {
  nice -n 19 cmake --build "$1" -j "$JOBS" --target "${@:2}"
}

build_sanitized() {
  configure build-asan -DSANITIZE=address,undefined
  compile build-asan "${SANITIZED[@]/%/_test}"
  configure build-tsan -DSANITIZE=thread
  compile build-tsan "${THREADED[@]/%/_test}"
}

# run_sanitized FOLDER PART...
run_sanitized() {
  run_ctest "$1" -R "^($(IFS='|' && echo "${*:2}"))(/[0-9]+)?\$"
}

stage_build() {
  build
}

stage_unit() {
  run_ctest build
}

stage_tidy() {
  files '*.cc' | xargs nice -n 19 tests/runner/tidy
}

stage_sanitize() {
  build_sanitized
  run_sanitized build-asan "${SANITIZED[@]}"
  run_sanitized build-tsan "${THREADED[@]}"
}

stage_fuzz() {
  configure build-fuzz -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
    -DSANITIZE=fuzzer-no-link,address,undefined -DFUZZ_SECONDS="$FUZZ_SECONDS"
  compile build-fuzz fuzzers
  run_ctest build-fuzz -R '_fuzz$'
}

stage_cluster() {
  tests/formats/build-old-programs "${RELEASES[@]}" >/dev/null
  # That file reads build folders which other stages are writing.
  tests/runner/python-tests untimed --ignore tests/runner/test_timed_programs.py
}

# The README's way to a package, in Debian 13, and then that release's servers on it.
stage_debian13() {
  local inside=tests/runner/in-debian-13 cache=${XDG_CACHE_HOME:-$HOME/.cache}/understudy
  ((EUID == 0)) || { echo "skipped: a root of its own takes root's rights" && return; }
  # The root has room for one checkout's package.
  mkdir -p "$cache" && exec 4>"$cache/debian-13.in-use" && flock 4
  rm -f build-debian-13/out/*.deb
  nice -n 19 $inside ./dev package
  $inside sh -ec 'dpkg --purge understudy && apt-get update -qq &&
    DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends \
      ./out/*.deb samba smbclient nfs-ganesha nfs-ganesha-vfs libnfs-utils'
  tests/runner/on-own-disk /usr/bin/python3 -m pytest -q --timeout 900 \
    --keep-logs "$RESULTS/debian13" tests/cluster/debian_13.py
}

stage_timed() {
  tests/formats/build-old-programs "${RELEASES[@]}" >/dev/null
  build_sanitized
  tests/runner/python-tests timed
}

stage_quick() {
  run_ctest build -E '^models$'
  tests/runner/python-tests untimed "${QUICK_FILES[@]}"
  tests/runner/python-tests timed tests/cluster/test_main_job.py
}

# Leaves the stage's output in STAGE.log, and its verdict in STAGE.verdict.
run_stage() {
  local stage=$1 started=$SECONDS verdict=passed
  echo "=== $stage"
  # Testing a subshell's status directly would switch off -e inside it.
  set +e
  (set -e && "stage_$stage") 2>&1 | tee "$RESULTS/$stage.log"
  ((PIPESTATUS[0] == 0)) || verdict=FAILED
  set -e
  printf '%-9s %s in %d s\n' "$stage" $verdict $((SECONDS - started)) >"$RESULTS/$stage.verdict"
}

has_passed() {
  grep -qs ' passed in ' "$RESULTS/$1.verdict"
}

is_among() {
  [[ " ${*:2} " == *" $1 "* ]]
}

# Ends with a failure unless each of these stages has passed.
sum_up() {
  local stage passed=0
  echo
  for stage in "$@"; do
    # ctest's list of failures, then pytest's and its totals.
    grep -shE '^\s+[0-9]+ - .*\)$|^(FAILED|ERROR) tests/|^[0-9]+ (passed|failed).* in [0-9.]+s' \
      "$RESULTS/$stage.log" || true
  done
  for stage in "$@"; do
    cat "$RESULTS/$stage.verdict" 2>/dev/null || echo "$stage did not run"
    if has_passed "$stage"; then passed=$((passed + 1)); fi
  done
  ((passed == $#)) || echo "The logs are in $RESULTS"
  echo "stages: $passed passed, $(($# - passed)) failed"
  ((passed == $#))
}

# Each stage may start a compiler on every core, so a machine needs cores and memory for more than
# two at a time.
count_lanes() {
  awk -v cores="$JOBS" '/^MemTotal/ {
    lanes = $2 / 2^20 / cores + 1
    if (lanes > cores / 8) lanes = cores / 8
    print lanes < 2 ? 2 : int(lanes)
  }' /proc/meminfo
}

# Runs those of the stages that no other lane has taken, and prints each one's output at its end.
run_lane() {
  local stage
  for stage in "${UNTIMED_STAGES[@]}"; do
    is_among "$stage" "$@" || continue
    (set -o noclobber && : >"$RESULTS/$stage.log") 2>/dev/null || continue
    run_stage "$stage" >/dev/null
    { flock 5 && echo "=== $stage" && cat "$RESULTS/$stage.log"; } 5<"$RESULTS"
  done
}

# run_lanes COUNT STAGE...: a pipeline, unlike background jobs, ends on Ctrl-C.
run_lanes() {
  if (($1 > 0)); then { run_lane "${@:2}" >&3 | run_lanes $(($1 - 1)) "${@:2}"; } 3>&1; fi
}

# The build runs first and the timed stage last, each alone. The others run side by side.
run_stages() {
  local stages=("$@") stage
  [[ ! $* =~ unit|tidy|debian13|cluster|timed|quick ]] || stages=(build "$@")
  mkdir -p "$RESULTS"
  for stage in "${stages[@]}"; do rm -f "$RESULTS/$stage".{log,verdict}; done
  if is_among build "${stages[@]}"; then
    run_stage build
    has_passed build || sum_up "${stages[@]}"
  fi
  if (($# == 1)); then
    run_stage "$1"
  else
    run_lanes "$(count_lanes)" "$@"
    if is_among timed "$@"; then run_stage timed; fi
  fi
  sum_up "${stages[@]}"
}
