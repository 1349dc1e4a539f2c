#include "runtime/kernel/summary.h"

#include <boost/algorithm/string/replace.hpp>

#include "runtime/kernel/address_space.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {
namespace {

std::string name_of(const Region& region, const AddressSpace& space) {
  if (region.content) return region.content->path();
  if (region.is_first_stack()) return "[stack]";
  const bool heap = region.range.start < space.heap.end && region.range.end > space.heap.start;
  return heap ? "[heap]" : "";
}

}  // namespace

std::string describe_mappings(const Process& process) {
  std::string text;
  if (!process.memory) return text;
  for (const auto& [start, region] : process.memory->regions().all()) {
    const std::string columns = fmt::format(
        "{:08x}-{:08x} {}{}{}{} {:08x} 00:{:02x} {} ", start, region.range.end,
        region.protection & PROT_READ ? 'r' : '-', region.protection & PROT_WRITE ? 'w' : '-',
        region.protection & PROT_EXEC ? 'x' : '-', region.shared ? 's' : 'p', region.offset,
        region.content ? region.content->minor_device() : 0,
        region.content ? region.content->inode_number() : 0);
    const std::string name =
        boost::replace_all_copy(name_of(region, *process.memory), "\n", "\\012");
    text += name.empty() ? columns + '\n' : fmt::format("{:73}{}\n", columns, name);
  }
  return text;
}

uint64_t mapped_bytes(const Process& process) {
  return process.memory ? process.memory->regions().mapped_bytes() : 0;
}

uint64_t writable_bytes(const Process& process) {
  return process.memory ? process.memory->regions().charged_bytes() : 0;
}

}  // namespace understudy::runtime
