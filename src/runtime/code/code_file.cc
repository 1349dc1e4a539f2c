#include "runtime/code/code_file.h"

#include <algorithm>
#include <cstring>

namespace understudy::runtime::code {
namespace {

constexpr size_t kMostSegments = 64;
constexpr size_t kTableWindow = 64 * kKiB;
constexpr uint8_t kRelativeInt32 = 0x1b;  // The only form of address that assemblers write.

// How each record of .eh_frame begins.
struct UnwindRecord {
  uint32_t length;
  uint32_t common_part;  // Zero if this is one, rather than a function.
  int32_t start;
  uint32_t size;
};

template <class T>
std::optional<T> value_at(CodeFile& file, uint64_t address) {
  const ByteView bytes = file.bytes_at(address, sizeof(T), kTableWindow);
  if (bytes.size() < sizeof(T)) return {};
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace

template <class T>
std::vector<T> CodeFile::table(uint64_t offset, size_t count) const {
  std::vector<T> items(offset <= INT64_MAX / 2 ? count : 0);
  if (items.empty()) return items;
  items.resize(read_(offset, {reinterpret_cast<uint8_t*>(items.data()), count * sizeof(T)}) /
               sizeof(T));
  return items;
}

CodeFile::CodeFile(Read read) : read_(std::move(read)) {
  for (const Elf64_Ehdr& header : table<Elf64_Ehdr>(0, 1)) header_ = header;
  if (std::memcmp(header_.e_ident, ELFMAG, SELFMAG) != 0 ||
      header_.e_ident[EI_CLASS] != ELFCLASS64 || header_.e_machine != EM_X86_64) {
    return;
  }
  segments_ = table<Elf64_Phdr>(header_.e_phoff, std::min<size_t>(header_.e_phnum, kMostSegments));
  std::erase_if(segments_, [](const Elf64_Phdr& segment) {
    return segment.p_filesz > kLargestText || (segment.p_vaddr | segment.p_offset) > INT64_MAX / 2;
  });
  uint64_t total = 0;
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type != PT_LOAD || !(segment.p_flags & PF_X)) continue;
    const bool in_order = text_.empty() || text_.back().end <= segment.p_vaddr;
    if (in_order && (total += segment.p_filesz) <= kLargestText) {
      text_.push_back({segment.p_vaddr, segment.p_vaddr + segment.p_filesz});
    }
  }
}

bool CodeFile::in_text(uint64_t address) const {
  return std::ranges::any_of(text_, [&](Span span) { return span.contains(address); });
}

const Elf64_Phdr* CodeFile::segment_of(uint64_t address) const {
  const auto found = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && address - segment.p_vaddr < segment.p_filesz;
  });
  return found == segments_.end() ? nullptr : &*found;
}

uint64_t CodeFile::offset_of(uint64_t address) const {
  const Elf64_Phdr& segment = *segment_of(address);
  return segment.p_offset + (address - segment.p_vaddr);
}

ByteView CodeFile::bytes_at(uint64_t address, size_t least, size_t most) {
  if (!in_window_.contains(address) ||
      (in_window_.end - address < least && !window_ends_segment_)) {
    const Elf64_Phdr* segment = segment_of(address);
    if (!segment) return {};
    const size_t wanted = std::min(most, segment->p_vaddr + segment->p_filesz - address);
    window_.resize(std::max(window_.size(), wanted));
    const size_t count = read_(offset_of(address), {window_.data(), wanted});
    in_window_ = {address, address + count};
    window_ends_segment_ = count < most;
  }
  return ByteView(window_).subspan(address - in_window_.start, in_window_.end - address);
}

// Static programs have no segment that points to it, but still have the section.
std::optional<uint64_t> CodeFile::unwind_information() {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type != PT_GNU_EH_FRAME) continue;
    const auto distance = value_at<int32_t>(*this, segment.p_vaddr + 4);
    if (distance && value_at<uint8_t>(*this, segment.p_vaddr + 1) == kRelativeInt32) {
      return segment.p_vaddr + 4 + *distance;
    }
  }
  constexpr std::string_view kName(".eh_frame", sizeof ".eh_frame");
  const auto sections = table<Elf64_Shdr>(header_.e_shoff, header_.e_shnum);
  if (header_.e_shstrndx >= sections.size()) return {};
  for (const Elf64_Shdr& section : sections) {
    const uint64_t name = sections[header_.e_shstrndx].sh_offset + section.sh_name;
    if (text_of(table<uint8_t>(name, kName.size())) == kName) return section.sh_addr;
  }
  return {};
}

void CodeFile::for_each_function(const std::function<void(Span)>& visit) {
  const std::optional<uint64_t> first = unwind_information();
  for (uint64_t at = first.value_or(0); first && at - *first < kLargestText;) {
    const auto record = value_at<UnwindRecord>(*this, at);
    if (!record || record->length < sizeof(*record) - sizeof(record->length)) return;
    const uint64_t start = at + offsetof(UnwindRecord, start) + record->start;
    if (record->common_part != 0 && in_text(start) && in_text(start + record->size - 1)) {
      visit({start, start + record->size});
    }
    at += sizeof(record->length) + record->length;
  }
}

void CodeFile::for_each_entry_point(const std::function<void(uint64_t)>& visit) {
  constexpr size_t kAtOnce = kTableWindow / sizeof(Elf64_Sym);
  if (header_.e_entry != 0) visit(header_.e_entry);
  uint64_t allowed = kLargestText / sizeof(Elf64_Sym);
  for (const Elf64_Shdr& section : table<Elf64_Shdr>(header_.e_shoff, header_.e_shnum)) {
    if (section.sh_type != SHT_SYMTAB && section.sh_type != SHT_DYNSYM) continue;
    const uint64_t count = std::min(allowed, section.sh_size / sizeof(Elf64_Sym));
    allowed -= count;
    for (uint64_t done = 0; done < count; done += kAtOnce) {
      const uint64_t offset = section.sh_offset + done * sizeof(Elf64_Sym);
      for (const Elf64_Sym& symbol : table<Elf64_Sym>(offset, std::min(kAtOnce, count - done))) {
        const int type = ELF64_ST_TYPE(symbol.st_info);
        if ((type == STT_FUNC || type == STT_GNU_IFUNC) && symbol.st_shndx != SHN_UNDEF) {
          visit(symbol.st_value);
        }
      }
    }
  }
}

}  // namespace understudy::runtime::code
