#pragma once

#include <charconv>
#include <string>

namespace understudy::runtime {

// Thrown by a built-in command that has changed nothing. Unlike an Error, it is the same on every
// replica.
struct Refusal {
  std::string why;
};

// For the words of a built-in command.
template <class Number>
Number number_in(std::string_view word) {
  Number number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  if (error != std::errc() || end != word.end())
    throw Refusal{'"' + std::string(word) + "\" is out of range"};
  return number;
}

}  // namespace understudy::runtime
