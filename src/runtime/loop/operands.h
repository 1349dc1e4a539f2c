// What an instruction's operands stand for in a thread's registers.
#pragma once

#include <optional>

#include "runtime/carrier/layout.h"
#include "runtime/carrier/registers.h"
#include "runtime/code/decoder.h"

namespace understudy::runtime {

// As the processor numbers them.
uint64_t& numbered(GeneralRegisters& registers, uint8_t number);

// Of the memory that ModRM names, for the instruction at `registers.rip`. It may be wrong for a
// vector instruction.
std::optional<Address> operand_address(ByteView bytes, const code::Instruction& instruction,
                                       GeneralRegisters registers, Address fs_base);

}  // namespace understudy::runtime
