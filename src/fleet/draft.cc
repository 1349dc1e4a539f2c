#include "fleet/draft.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "base/hash.h"

namespace understudy::fleet {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Of the text alone, which `init` applies again without changing it.
std::string name_of(const std::string& applied) {
  return fmt::format("{:016x}", hash_of(bytes_of(applied)));
}

size_t start_of_line(const std::string& text, size_t number) {
  size_t start = 0;
  while (--number > 0 && start < text.size())
    start = std::min(text.find('\n', start), text.size() - 1) + 1;
  return start;
}

}  // namespace

Draft::Draft(const std::string& whole) : text(whole) {
  try {
    const toml::table root = toml::parse(whole);
    const toml::value<std::string>* named = root["edition"].as_string();
    if (named == nullptr) return;
    edition = named->get();
    const size_t start = start_of_line(whole, named->source().begin.line);
    text.erase(start, start_of_line(whole, named->source().end.line + 1) - start);
  } catch (const toml::parse_error&) {
    return;  // Whoever parses it next says where.
  }
}

std::string Draft::of(const std::string& applied) {
  const size_t start = applied.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  return std::string(applied).insert(
      start, fmt::format("edition = \"{}\"  # By this `apply` notices others' edits.\n",
                         name_of(applied)));
}

bool Draft::began_from_another_than(const std::string& applied) const {
  return edition && *edition != name_of(applied);
}

}  // namespace understudy::fleet
