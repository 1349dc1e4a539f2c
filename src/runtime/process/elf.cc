#include "runtime/process/elf.h"

#include <bit>
#include <climits>
#include <cstring>

#include "runtime/kernel/call.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/new_code.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostHeaders = 64 * kKiB / sizeof(Elf64_Phdr);  // As on Linux.

void read_exactly(const Content& content, uint64_t offset, void* into, size_t size) {
  if (offset > content.size() ||
      content.read(offset, {static_cast<uint8_t*>(into), size}) != size) {
    fail(ENOEXEC);
  }
}

bool is_program(const Elf64_Ehdr& header) {
  return std::memcmp(header.e_ident, ELFMAG, SELFMAG) == 0 &&
         header.e_ident[EI_CLASS] == ELFCLASS64 && header.e_machine == EM_X86_64 &&
         (header.e_type == ET_EXEC || header.e_type == ET_DYN) &&
         header.e_phentsize == sizeof(Elf64_Phdr) && header.e_phnum <= kMostHeaders;
}

bool is_sound(const Elf64_Phdr& segment, uint64_t file_size) {
  return segment.p_filesz <= segment.p_memsz && segment.p_memsz < kGuestEnd &&
         segment.p_vaddr < kGuestEnd &&
         segment.p_offset % kPageSize == segment.p_vaddr % kPageSize &&
         (segment.p_filesz == 0 ||
          (segment.p_offset <= file_size && segment.p_filesz <= file_size - segment.p_offset));
}

uint8_t protection_of(const Elf64_Phdr& segment) {
  return (segment.p_flags & PF_R ? PROT_READ : 0) | (segment.p_flags & PF_W ? PROT_WRITE : 0) |
         (segment.p_flags & PF_X ? PROT_EXEC : 0);
}

}  // namespace

ElfFile::ElfFile(Ref<Content> content) : content_(std::move(content)) {
  read_exactly(*content_, 0, &header_, sizeof(header_));
  if (!is_program(header_)) fail(ENOEXEC);
  headers_.resize(header_.e_phnum);
  read_exactly(*content_, header_.e_phoff, headers_.data(), headers_.size() * sizeof(Elf64_Phdr));
  for (const Elf64_Phdr& segment : headers_) {
    if (segment.p_type != PT_LOAD) continue;
    if (!is_sound(segment, content_->size())) fail(ENOEXEC);
    span_.start = std::min(span_.start, page_floor(segment.p_vaddr));
    span_.end = std::max(span_.end, page_ceiling(segment.p_vaddr + segment.p_memsz));
    if (std::has_single_bit(segment.p_align) && segment.p_align <= kGiB) {
      alignment_ = std::max(alignment_, segment.p_align);
    }
  }
  if (span_.start >= span_.end) fail(ENOEXEC);
}

const Elf64_Phdr* ElfFile::find(uint32_t type) const {
  for (const Elf64_Phdr& header : headers_) {
    if (header.p_type == type) return &header;
  }
  return nullptr;
}

std::string ElfFile::interpreter() const {
  const Elf64_Phdr* header = find(PT_INTERP);
  if (!header) return {};
  if (header->p_filesz < 2 || header->p_filesz > PATH_MAX) fail(ENOEXEC);
  std::string path(header->p_filesz, '\0');
  read_exactly(*content_, header->p_offset, path.data(), path.size());
  return path.substr(0, path.find('\0'));
}

bool ElfFile::wants_executable_stack() const {
  const Elf64_Phdr* header = find(PT_GNU_STACK);
  return header && (header->p_flags & PF_X);
}

void ElfFile::load_segment(const Thread& thread, const Elf64_Phdr& segment, Address bias) const {
  const auto map = [&](const Region& region) {
    checked(allow_mapping(thread, region));
    current_space().map(region);
  };
  const Address start = segment.p_vaddr + bias;
  const Address file_end = start + segment.p_filesz;
  const uint8_t protection = protection_of(segment);
  AddressRange zeros{page_floor(start), page_ceiling(start + segment.p_memsz)};
  if (segment.p_filesz != 0) {
    const Region region{.range = {page_floor(start), page_ceiling(file_end)},
                        .protection = protection,
                        .content = content_,
                        .offset = page_floor(segment.p_offset)};
    map(region);
    prepare_code(current_space(), region);
    zeros.start = page_ceiling(file_end);
    if (segment.p_memsz > segment.p_filesz && (protection & PROT_WRITE)) {
      std::memset(pointer_to(file_end), 0, zeros.start - file_end);
    }
  }
  if (zeros.size() != 0) map({.range = zeros, .protection = protection});
}

ElfFile::Loaded ElfFile::load(const Thread& thread, std::optional<Address> place) const {
  const AddressSpace& space = current_space();
  Address bias = 0;
  if (header_.e_type == ET_DYN) {
    if (!place) place = space.regions().find_gap(span_.size() + alignment_);
    if (!place) fail(ENOMEM);
    bias = ((*place + alignment_ - 1) & -alignment_) - span_.start;
  }
  Loaded loaded{.bias = bias, .entry = header_.e_entry + bias, .end = span_.end + bias};
  if (!is_guest_range(span_.start + bias, span_.size()) || loaded.entry >= kGuestEnd ||
      !space.regions().is_free({span_.start + bias, loaded.end})) {
    fail(ENOMEM);
  }
  for (const Elf64_Phdr& segment : headers_) {
    if (segment.p_type != PT_LOAD) continue;
    load_segment(thread, segment, bias);
    const uint64_t within = header_.e_phoff - segment.p_offset;
    if (within < segment.p_filesz) loaded.headers = segment.p_vaddr + bias + within;
  }
  return loaded;
}

}  // namespace understudy::runtime
