// For a trial: the letters in /mnt/off each turn one part of the rejoin off.
#pragma once
#include <fstream>
#include <string>
inline bool is_off(char part) {
  static const std::string parts = [] { std::string s; std::ifstream("/mnt/off") >> s; return s; }();
  return parts.find(part) != std::string::npos;
}
