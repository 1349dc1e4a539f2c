#pragma once
#include <fstream>
#include <string>
inline double knob(const char* name, double usual) {
  std::ifstream in("/work/w/disk-x/knobs");
  std::string key;
  double value = 0;
  while (in >> key >> value) if (key == name) return value;
  return usual;
}
