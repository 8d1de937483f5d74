# shellcheck shell=bash disable=SC2154
# Sourced by bin/fencelog. Removes from $options the defaults that the user overrides or that $java lacks.

# The JVM reads the first two variables before its command line, so the defaults would win over them.
user_options=" ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${_JAVA_OPTIONS:-} ${FENCELOG_JAVA_OPTS:-} "

remove_options() {
  local option remaining=()
  for option in "${options[@]}"; do
    if [[ ! $option =~ $1 ]]; then remaining+=("$option"); fi
  done
  options=("${remaining[@]}")
}

is_supported() {
  env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS -u _JAVA_OPTIONS \
    "$java" -Xmx32m -Xint -XX:-UsePerfData -XX:+UnlockExperimentalVMOptions "$@" -version &>/dev/null
}

if [[ $user_options =~ -XX:(\+Use(Serial|Parallel|G1|Z|Epsilon)|-UseShenandoah)GC ]]; then
  remove_options 'Shenandoah|ConcGCThreads|UseSerialGC'
elif [[ $user_options == *-XX:+UseShenandoahGC* ]]; then
  remove_options UseSerialGC
fi
if [[ ${options[*]} == *Shenandoah* ]] && ! is_supported -XX:+UseShenandoahGC -XX:-ShenandoahPacing; then
  for option in "${options[@]}"; do
    if [[ $option =~ Shenandoah|ConcGCThreads ]] && ! is_supported -XX:+UseShenandoahGC "$option"; then
      remove_options "^${option/+/[+]}$"
    fi
  done
fi
if [[ $user_options =~ -XX:MaxRAM(Percentage|Fraction) ]]; then remove_options ErgoHeapSizeLimit; fi
for option in $user_options; do
  if [[ $option != *Unlock* && $option =~ ^(-XX:[+-]?|-D)([A-Za-z0-9.]+) ]]; then
    remove_options "^(-XX:[+-]?|-D)${BASH_REMATCH[2]}(=|$)"
  fi
done
