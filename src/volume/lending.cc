#include "volume/lending.h"

#include "base/codec.h"

namespace understudy::volume {
namespace {

void look_in_other_places(CheckpointReader& reader, const Borrow& request, Loans& loans) {
  std::set<uint64_t> hashes;
  for (size_t i = 0; i < loans.each.size(); ++i) {
    if (loans.each[i].holding == Holding::kOther) hashes.insert(request.blocks[i].pointer.hash);
  }
  reader.visit_by_hash(hashes, [&](const Pointer& pointer, ByteView block) {
    for (size_t i = 0; i < loans.each.size(); ++i) {
      if (request.blocks[i].pointer.hash != pointer.hash) continue;
      if (is_sound(block, pointer, reader.seed())) {
        loans.each[i].block = copy_of(block);
      } else {
        loans.each[i].holding = Holding::kDamaged;
      }
    }
  });
}

}  // namespace

std::vector<Loan> ask(const Lender& lender, const Borrow& request) {
  try {
    const Bytes bytes = lender(encode(Request(request)));
    auto answer = decode_transfer<Answer>(bytes);
    auto* loans = std::get_if<Loans>(&answer);
    if (loans != nullptr && loans->each.size() == request.blocks.size()) {
      return std::move(loans->each);
    }
  } catch (const Error&) {
    // The other lender may do.
  }
  return {};
}

Loans lend(CheckpointReader& reader, const Borrow& request) {
  Loans loans;
  std::vector<Located> out_of_reach;
  for (const Located& wanted : request.blocks) {
    CheckpointReader::Finding finding = reader.find(wanted);
    if (finding.holding == Holding::kOutOfReach) out_of_reach.push_back(wanted);
    loans.each.push_back({finding.holding, std::move(finding.block)});
  }
  if (request.search || request.may_have_moved) look_in_other_places(reader, request, loans);
  if (!request.search || out_of_reach.empty()) return loans;
  std::vector<Bytes> found = reader.search(out_of_reach);
  auto next = found.begin();
  for (Loan& loan : loans.each) {
    if (loan.holding == Holding::kOutOfReach) loan.block = std::move(*next++);
  }
  return loans;
}

std::vector<Borrowed> borrow(std::span<const Lender> lenders, const Borrow& request,
                             uint64_t seed) {
  std::vector<Borrowed> borrowed(request.blocks.size());
  for (const Lender& lender : lenders) {
    Borrow rest{.search = request.search};
    std::vector<Borrowed*> lacking;
    for (size_t i = 0; i < borrowed.size(); ++i) {
      if (!borrowed[i].block.empty()) continue;
      rest.blocks.push_back(request.blocks[i]);
      lacking.push_back(&borrowed[i]);
    }
    if (lacking.empty()) break;
    std::vector<Loan> loans = ask(lender, rest);
    for (size_t i = 0; i < loans.size(); ++i) {
      auto& [holding, block] = loans[i];
      if (block.size() == kBlockSize && is_sound(block, rest.blocks[i].pointer, seed)) {
        *lacking[i] = {std::move(block), true};
      }
      lacking[i]->is_curable |= holding == Holding::kOther;
    }
  }
  return borrowed;
}

}  // namespace understudy::volume
