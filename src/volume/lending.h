// Replicas lend each other single blocks. A block is proved by its hash alone, so the lender may
// have another checkpoint, and may be damaged elsewhere.
#pragma once

#include <functional>

#include "volume/reader.h"
#include "volume/transfer_protocol.h"

namespace understudy::volume {

// Passes a request to a peer's Source and returns its answer. Throws an Error if it cannot.
using Lender = std::function<Bytes(ByteView request)>;

struct Borrowed {
  Bytes block;  // Sound, or empty.
  // Some lender's checkpoint is not known to have this damage, and so could replace the borrower's.
  bool is_curable = false;
};

Loans lend(CheckpointReader& reader, const Borrow& request);

// Empty if the lender fails.
std::vector<Loan> ask(const Lender& lender, const Borrow& request);
// Asks each lender in turn for what is still lacking, and passes over one that fails.
std::vector<Borrowed> borrow(std::span<const Lender> lenders, const Borrow& request, uint64_t seed);

}  // namespace understudy::volume
