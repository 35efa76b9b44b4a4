# Shared by the launchers and by CI: finds the tools, and starts the program.
# The caller sets $tools to a folder in which missing tools may be installed.

fail() {
  echo "hindsight: $1" >&2
  exit 1
}

# is_java_25 HOME PROGRAM
is_java_25() {
  [[ -x $1/bin/$2 ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

# Installs one conda-forge package under $tools. Fails if there is no conda client.
conda_install() {
  local folder=$1 client
  shift
  for client in micromamba mamba conda; do
    if command -v "$client" >/dev/null; then
      echo "Installing $1 into $folder..." >&2
      "$client" create -q -y -p "$folder" --override-channels -c conda-forge "$@" >&2 </dev/null
      return
    fi
  done
  return 1
}

# Finds a JDK. With the argument "java", a JRE will do.
find_java() {
  local program=${1:-javac} on_path candidate
  on_path=$(readlink -f "$(command -v java || true)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" "$tools/jdk/lib/jvm" /usr/lib/jvm/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/*; do
    if is_java_25 "$candidate" "$program"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  conda_install "$tools/jdk" openjdk=25 && is_java_25 "$tools/jdk/lib/jvm" "$program" ||
    fail "no Java 25 with $program found; install one (https://adoptium.net) and set JAVA_HOME to it"
  export JAVA_HOME=$tools/jdk/lib/jvm
}

find_maven() {
  PATH=$PATH:$tools/maven/bin
  command -v mvn >/dev/null || conda_install "$tools/maven" maven ||
    fail "no Maven found; install it (https://maven.apache.org) and put mvn on the PATH"
}

# Whether the arguments of 'hindsight node' name a gateway.
names_a_gateway() {
  local config= name=
  while (($#)); do
    case $1 in
      --config=*) config=${1#*=} ;;
      --name=*) name=${1#*=} ;;
      --config) config=${2:-} ;;
      --name) name=${2:-} ;;
    esac
    shift
  done
  [[ -f $config ]] && tr -d ' \n' <"$config" | tr '{' '\n' | grep -F "\"name\":\"$name\"" |
    grep '"roles":[^]]*"gateway"' >/dev/null
}

# A virtual machine can take 4 ms for each megabyte that is touched for the first time, and that must
# not happen in the collector's pauses. So a gateway starts with, and keeps, a heap that is touched:
# a quarter of the memory, but at most a gibibyte a core and three in all.
touched_heap() {
  local cores mebibytes percent
  cores=$(nproc)
  mebibytes=$(($(getconf _PHYS_PAGES) * $(getconf PAGESIZE) >> 20))
  percent=$((100 * 1024 * (cores < 3 ? cores : 3) / mebibytes))
  echo "-XX:InitialRAMPercentage=$((percent < 18 ? percent : 18)) -XX:MaxHeapFreeRatio=100" \
    -XX:+AlwaysPreTouch
}

# run_hindsight LIB ARGUMENT...
run_hindsight() {
  local lib=$1 tuning collector=-XX:+UseSerialGC
  shift
  case ${1:-} in
    node)
      tuning="-XX:MaxRAMPercentage=50 -XX:+ExitOnOutOfMemoryError -XX:-UsePerfData"
      # What a load or a build has freed would otherwise stay with the process: 400 MB of 4 GB.
      if [[ $OSTYPE == linux-gnu* ]]; then tuning+=" -XX:TrimNativeHeapInterval=10000"; fi
      # A gateway needs the speed, and other roles the short pauses. See journal/one-core.md.
      collector=-XX:+UseZGC
      if names_a_gateway "$@"; then
        collector="-XX:+UseG1GC -XX:MaxGCPauseMillis=10 -XX:MaxTenuringThreshold=1"
        collector+=" -XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=40"
        collector+=" -XX:G1HeapRegionSize=8m -XX:-ClassUnloadingWithConcurrentMark"
        collector+=" -XX:MetaspaceSize=256m" # Below this, more classes cost no full collection.
        collector+=" -XX:-G1UseAdaptiveIHOP" # With so large a young part it would mark without end.
        tuning=${tuning/Percentage=50/Percentage=18} # Its serving copy lies outside the heap.
        if [[ $OSTYPE == linux* ]]; then tuning+=" -XX:+UseTransparentHugePages $(touched_heap)"; fi
      fi
      ;;
    bench)
      tuning=-XX:MaxRAMPercentage=25 collector="-XX:+UseG1GC -XX:MaxGCPauseMillis=5"
      if [[ $OSTYPE == linux* ]]; then tuning+=" -XX:+UseTransparentHugePages"; fi
      ;;
    faults) tuning=-XX:MaxRAMPercentage=25 collector=-XX:+UseZGC ;;
    demo) tuning="-Xmx1500m -XX:TieredStopAtLevel=1" collector= ;;
    *) tuning="-XX:TieredStopAtLevel=1 -Xms32m" ;;
  esac
  # Only their owner may read the data and the logs of nodes.
  case ${1:-} in node | cluster | demo) umask 077 ;; esac
  if [[ ${HINDSIGHT_JAVA_OPTIONS:-} == *-XX:+Use*GC* ]]; then collector=; fi
  # In the C locale the JVM cannot read arguments or file names outside ASCII.
  case ${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} in
    C | POSIX) if [[ $OSTYPE == linux* ]]; then export LC_ALL=C.UTF-8; fi ;;
  esac
  # The options are split into words on purpose.
  exec "$JAVA_HOME/bin/java" "@$lib/jvm.options" \
    -Dstdout.encoding=UTF-8 -Dstderr.encoding=UTF-8 $tuning $collector ${HINDSIGHT_JAVA_OPTIONS:-} \
    -cp "$lib/*" dev.hindsight.cli.Main "$@"
}
