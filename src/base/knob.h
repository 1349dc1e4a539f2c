#pragma once
#include <cstdio>
#include <cstring>
inline long read_knob(const char* name, long value) {
  if (FILE* f = fopen("/tmp/thread-knobs", "r")) {
    char k[64]; long v;
    while (fscanf(f, "%60s %ld", k, &v) == 2) if (!strcmp(k, name)) value = v;
    fclose(f);
  }
  return value;
}
template <class F> inline const long knob_value = F{}();
#define KNOB(name, d) (knob_##name)
#define DEFINE_KNOB(name, d) inline const long knob_##name = read_knob(#name, d);
DEFINE_KNOB(XV, 50) DEFINE_KNOB(XL, 60) DEFINE_KNOB(XB, 250) DEFINE_KNOB(XF, 50) DEFINE_KNOB(XG, 400)
DEFINE_KNOB(XGW, 1) DEFINE_KNOB(XR, 1) DEFINE_KNOB(XW, 2) DEFINE_KNOB(XREST, 1)
inline unsigned XP = 0;
DEFINE_KNOB(XH, 100) DEFINE_KNOB(XQ, 0)
