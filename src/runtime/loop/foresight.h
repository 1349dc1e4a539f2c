#pragma once
#include "base/position.h"
#include "runtime/carrier/carrier.h"
namespace understudy::runtime {
void foresee_input(Index entry, ByteView events);
void foresee_turns(Carrier& next);
void arrive();
}
