#include "fleet/draft.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace understudy::fleet {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
// A comment, since earlier releases refuse a setting that they do not know.
constexpr std::string_view kOpening = "# understudy edition ";

// Of the text alone, which `init` applies again without changing it.
std::string name_of(const std::string& applied) {
  return fmt::format("{:016x}", hash_of(bytes_of(applied)));
}

}  // namespace

Draft::Draft(const std::string& whole) : text(whole) {
  const size_t top = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  const size_t found = ("\n" + text.substr(top)).find(fmt::format("\n{}", kOpening));
  if (found == std::string::npos) return;
  const size_t start = top + found;
  const size_t end = std::min(text.find('\n', start), text.size());
  const size_t name = start + kOpening.size();
  edition = text.substr(name, std::min(text.find(' ', name), end) - name);
  text.erase(start, end + 1 - start);
}

std::string Draft::of(const std::string& applied) {
  const size_t start = applied.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  return std::string(applied).insert(
      start, fmt::format("{}{} (by this line `apply` notices others' edits)\n", kOpening,
                         name_of(applied)));
}

bool Draft::began_from_another_than(const std::string& applied) const {
  return edition && *edition != name_of(applied);
}

}  // namespace understudy::fleet
