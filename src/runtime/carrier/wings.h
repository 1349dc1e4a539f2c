#pragma once

#include <span>

#include "runtime/carrier/layout.h"

namespace understudy::runtime {
class Carrier;
inline int knob[16];
inline uint64_t stat_[16];
struct Wing;
Wing* make_wing();
void free_wing(Wing*);
void announce(std::span<Carrier* const> next);
void set_warm(std::span<const AddressRange> ranges);
void set_plan(std::span<const AddressRange> ranges);
Carrier* reader_of(uint64_t stream);
void note_reader_of(uint64_t stream);
}
