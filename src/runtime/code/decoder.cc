#include "runtime/code/decoder.h"

#include <algorithm>
#include <cstring>
#include <string_view>

namespace understudy::runtime::code {
namespace {

// What follows each opcode:
//   .  nothing         m  ModRM          b  1 byte         z  2 or 4 bytes   v  2, 4 or 8 bytes
//   B  ModRM and b     Z  ModRM and z    e  3 bytes        o  an address     g  depends on ModRM
//   j  short branch    J  near branch    s  short jump     S  near jump      c  call
//   r  the path ends   R  r and 2 bytes  p  it is a prefix V  VEX or EVEX    x  not in programs
//   2  an opcode of the second map       3  one more opcode byte, then m     4  the same, then B
constexpr std::string_view kFirstMap =
    "mmmmbzxxmmmmbzx2mmmmbzxxmmmmbzxxmmmmbzpxmmmmbzpxmmmmbzpxmmmmbzpx"
    "pppppppppppppppp................xxVmppppzZbBxxxxjjjjjjjjjjjjjjjj"
    "BZxBmmmmmmmmmmmm..........x.....oooo....bz......bbbbbbbbvvvvvvvv"
    "BBRrVVBZe.xxrbxrmmmmxxx.mmmmmmmmjjjjxxxxcSxsxxxxpxppr.gg..xx..gg";
constexpr std::string_view kSecondMap =
    "mmmmx.xxxxxrxm.Bmmmmmmmmmmmmmmmmxxxxxxxxmmmmmmmmx.x.xxxx3x4xxxxx"
    "mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmBBBBmmm.xmxxmmmm"
    "JJJJJJJJJJJJJJJJmmmmmmmmmmmmmmmm...mBmmm..xmBmmmmmmmmmmmmxBmmmmm"
    "mmBmBBBm........mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmx";
static_assert(kFirstMap.size() == 256 && kSecondMap.size() == 256);

constexpr uint8_t kXop = 0x8f;

class Decoder {
 public:
  explicit Decoder(ByteView bytes)
      : bytes_(bytes.first(std::min(bytes.size(), kLongestInstruction))) {}

  std::optional<Instruction> run() {
    while (kFirstMap[peek()] == 'p') take_prefix(take());
    result_.prefixes = at_;
    if (!take_operands(take_opcode()) || at_ > bytes_.size()) return {};
    result_.size = at_;
    return result_;
  }

 private:
  uint8_t peek() const { return at_ < bytes_.size() ? bytes_[at_] : 0; }
  uint8_t take() { return skip(1) <= bytes_.size() ? bytes_[at_ - 1] : 0; }
  size_t skip(size_t count) { return at_ += count; }
  uint8_t modrm_reg() const { return (peek() >> 3) & 7; }
  size_t operand_size() const { return narrow_ && !wide_ ? 2 : 4; }

  int32_t take_int32() {
    int32_t value = 0;
    if (skip(sizeof value) <= bytes_.size()) {
      std::memcpy(&value, &bytes_[at_ - sizeof value], sizeof value);
    }
    return value;
  }

  void take_prefix(uint8_t prefix) {
    narrow_ |= prefix == 0x66;
    short_address_ |= prefix == 0x67;
    wide_ = (prefix & 0xf8) == 0x48;
  }

  char take_opcode() {
    const uint8_t opcode = take();
    const char form = kFirstMap[opcode];
    if (opcode == 0 && peek() == 0) return 'x';
    if (form == 'V' || (opcode == kXop && modrm_reg() != 0)) return take_vector_opcode(opcode);
    if (form == 'g') return form_in_group(opcode);
    if (form != '2') return form;
    const char second = kSecondMap[take()];
    if (second != '3' && second != '4') return second;
    skip(1);
    return second == '3' ? 'm' : 'B';
  }

  char take_vector_opcode(uint8_t escape) {
    const int map = escape == 0xc5 ? 1 : peek() & (escape == 0x62 ? 0x0f : 0x1f);
    skip(escape == 0xc5 ? 1 : escape == 0x62 ? 3 : 2);
    const uint8_t opcode = take();
    if (escape == kXop) return map == 8 ? 'B' : map == 9 ? 'm' : map == 10 ? 'Z' : 'x';
    if (map == 1 && opcode == 0x77) return '.';
    if (map == 1) return kSecondMap[opcode] == 'B' && opcode >= 0x70 ? 'B' : 'm';
    if (map == 2 || (escape == 0x62 && (map == 5 || map == 6))) return 'm';
    return map == 3 ? 'B' : 'x';
  }

  char form_in_group(uint8_t opcode) {
    const uint8_t which = modrm_reg();
    if (opcode == 0xf6) return which < 2 ? 'B' : 'm';
    if (opcode == 0xf7) return which < 2 ? 'Z' : 'm';
    if (opcode == 0xfe) return which < 2 ? 'm' : 'x';
    if (which == 2) result_.flow = Instruction::kCall;
    if (which == 4) result_.flow = Instruction::kIndirectJump;
    return which == 3 || which == 5 || which == 7 ? 'x' : 'm';
  }

  void take_modrm() {
    result_.modrm_at = at_;
    const uint8_t modrm = take();
    const int mode = modrm >> 6;
    if (mode == 3) return;
    if (mode == 0 && (modrm & 7) == 5) {
      result_.operand = take_int32();
      return;
    }
    const bool no_base = (modrm & 7) == 4 && (take() & 7) == 5 && mode == 0;
    skip(mode == 1 ? 1 : mode == 2 || no_base ? 4 : 0);
  }

  bool take_operands(char form) {
    if (form == 'm' || form == 'B' || form == 'Z') take_modrm();
    if (form == 'b' || form == 'B') skip(1);
    if (form == 'z' || form == 'Z') skip(operand_size());
    if (form == 'v') skip(wide_ ? 8 : operand_size());
    if (form == 'o') skip(short_address_ ? 4 : 8);
    if (form == 'e') skip(3);
    if (form == 'R') skip(2);
    if (form == 'j' || form == 's') result_.target = static_cast<int8_t>(take());
    if (form == 'J' || form == 'S' || form == 'c') {
      if (operand_size() == 2) return false;  // The vendors disagree on its length.
      result_.target = take_int32();
    }
    if (form == 'j' || form == 'J') result_.flow = Instruction::kBranch;
    if (form == 's' || form == 'S') result_.flow = Instruction::kJump;
    if (form == 'c') result_.flow = Instruction::kCall;
    if (form == 'r' || form == 'R') result_.flow = Instruction::kEnd;
    return form != 'x';
  }

  ByteView bytes_;
  size_t at_ = 0;
  bool narrow_ = false;
  bool wide_ = false;
  bool short_address_ = false;
  Instruction result_;
};

}  // namespace

std::optional<Instruction> decode_instruction(ByteView bytes) {
  return Decoder(bytes).run();
}

}  // namespace understudy::runtime::code
