// Moves the processor between the server's code and the runtime's.
//
// %gs, which Linux programs do not use, points to this process's Processor (processor.h). So
// the server's memory holds no address of the runtime, and none of its stack is touched.

#define PROCESSOR_REGISTERS %gs:8
#define PROCESSOR_STACK %gs:16
#define PROCESSOR_FS_BASE %gs:24
#define PROCESSOR_RESUME %gs:32
#define PROCESSOR_HAS_WIDE %gs:41
#define PROCESSOR_LOOKS_AT_WIDE %gs:42
#define PROCESSOR_WIDE %gs:64
#define PROCESSOR_SCRATCH %gs:128  // XSAVE leaves this part of the area alone.
#define PROCESSOR_WIDE_PARTS %gs:576

// Offsets in Registers.
#define R11 24
#define RAX 104
#define RCX 112
#define RSP 120
#define RIP 128
#define FLAGS 136
#define FS_BASE 144
#define MXCSR 152
#define UPPER_IN_USE 156
#define XMM 160
#define UPPER 576

#define WIDE_PARTS 0xe0
#define TRAP_FLAG 0x100
#define FOREIGN_FLAGS 0x44000  // Alignment check and nested task, which the runtime cannot bear.
#define MXCSR_CONTROL 0xffc0
#define MXCSR_DEFAULT 0x1f80

// Applies `operation register, offset` to all but %r11, %rcx and %rsp.
.macro each_plain_register operation
  \operation r8, 0
  \operation r9, 8
  \operation r10, 16
  \operation r12, 32
  \operation r13, 40
  \operation r14, 48
  \operation r15, 56
  \operation rdi, 64
  \operation rsi, 72
  \operation rbp, 80
  \operation rbx, 88
  \operation rdx, 96
  \operation rax, RAX
.endm

.macro save register, offset
  mov %\register, \offset(%r11)
.endm

.macro load register, offset
  mov \offset(%r11), %\register
.endm

// Two at a time, since each step waits for the last.
.macro or_into_zmm0 first, second, rest:vararg
  vpternlogq $0xfe, %zmm\first, %zmm\second, %zmm0
  .ifnb \rest
  or_into_zmm0 \rest
  .endif
.endm

.macro function name
  .globl \name
  .type \name, @function
  .balign 16
\name:
.endm

  .text

// A patched call site jumps here with its return address in %rcx. Like the instruction that this
// replaces, it keeps every register but %rax, %rcx and %r11.
function understudy_call_entry
  .cfi_startproc
  .cfi_undefined rip
  mov PROCESSOR_REGISTERS, %r11
  each_plain_register save
  save rcx, RCX
  save rcx, RIP
  save rsp, RSP
  mov PROCESSOR_STACK, %rsp
  pushfq
  pop %rax
  save rax, FLAGS
  save rax, R11
  cld
  test $FOREIGN_FLAGS, %eax
  jz 6f
  and $~FOREIGN_FLAGS, %rax
  push %rax
  popfq
6:

  // Any AVX instruction clears the top of a zmm register, so these come first.
  cmpb $0, PROCESSOR_HAS_WIDE
  je 0f
  cmpb $0, PROCESSOR_LOOKS_AT_WIDE
  je 5f
  vmovdqu64 %zmm0, PROCESSOR_WIDE
  or_into_zmm0 1,1, 2,3, 4,5, 6,7, 8,9, 10,11, 12,13, 14,15
  vextracti64x4 $1, %zmm0, %ymm0
  or_into_zmm0 16,17, 18,19, 20,21, 22,23, 24,25, 26,27, 28,29, 30,31
  vextracti64x4 $1, %zmm0, PROCESSOR_SCRATCH
  vpor PROCESSOR_SCRATCH, %ymm0, %ymm0
  vptest %ymm0, %ymm0
  vmovdqu64 PROCESSOR_WIDE, %zmm0
  jnz 5f
  kortestq %k0, %k1
  jnz 5f
  kortestq %k2, %k3
  jnz 5f
  kortestq %k4, %k5
  jnz 5f
  kortestq %k6, %k7
  jz 0f
5:
  mov $1, %ecx
  xgetbv  // Which parts are in use.
  and $WIDE_PARTS, %eax
  jz 0f
  xor %edx, %edx
  xsave64 PROCESSOR_WIDE
0:
  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
  vmovdqu %xmm\n, XMM+16*\n(%r11)
  .endr
  // Reloading upper halves that are all zero would slow the server's SSE code down on Intel.
  vextracti128 $1, %ymm0, UPPER(%r11)
  vextracti128 $1, %ymm1, UPPER+16(%r11)
  .irp n, 2,3,4,5,6,7,8
  vpor %ymm\n, %ymm1, %ymm1
  .endr
  .irp n, 9,10,11,12,13,14,15,1
  vpor %ymm\n, %ymm0, %ymm0
  .endr
  vextracti128 $1, %ymm0, %xmm0
  vptest %xmm0, %xmm0
  setnz UPPER_IN_USE(%r11)
  jz 1f
  .irp n, 2,3,4,5,6,7,8,9,10,11,12,13,14,15
  vextracti128 $1, %ymm\n, UPPER+16*\n(%r11)
  .endr
1:
  vzeroupper

  stmxcsr MXCSR(%r11)
  mov MXCSR(%r11), %eax
  and $MXCSR_CONTROL, %eax
  cmp $MXCSR_DEFAULT, %eax
  je 2f
  ldmxcsr default_mxcsr(%rip)
2:
  mov PROCESSOR_FS_BASE, %rax
  wrfsbase %rax
  call understudy_serve_call

// Resumes the Registers in %rax.
resume:
  mov %rax, %r11
  mov %rax, PROCESSOR_REGISTERS
  load rax, RIP
  mov %rax, PROCESSOR_RESUME
  load rax, FS_BASE
  wrfsbase %rax
  ldmxcsr MXCSR(%r11)
  vzeroupper
  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
  vmovdqu XMM+16*\n(%r11), %xmm\n
  .endr
  cmpb $0, UPPER_IN_USE(%r11)
  je 3f
  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
  vinserti128 $1, UPPER+16*\n(%r11), %ymm\n, %ymm\n
  .endr
3:
  mov PROCESSOR_WIDE_PARTS, %eax
  test %eax, %eax
  jz 4f
  xor %edx, %edx
  xrstor64 PROCESSOR_WIDE
  movl $0, PROCESSOR_WIDE_PARTS
4:
  testl $TRAP_FLAG, FLAGS(%r11)
  jnz 7f
  pushq FLAGS(%r11)
  popfq
  each_plain_register load
  load rcx, RCX
  load rsp, RSP
  load r11, R11
  jmp *PROCESSOR_RESUME

// Only this way does the first trap come after an instruction of the server's.
7:
  mov %ss, %eax
  push %rax
  pushq RSP(%r11)
  pushq FLAGS(%r11)
  mov %cs, %eax
  push %rax
  pushq RIP(%r11)
  each_plain_register load
  load rcx, RCX
  load r11, R11
  iretq
  .cfi_endproc

// Leaves the current stack for good, calls the function in %rdi, and resumes what that returns.
function understudy_switch_stack
  .cfi_startproc
  .cfi_undefined rip
  mov PROCESSOR_STACK, %rsp
  call *%rdi
  jmp resume
  .cfi_endproc

// The host's signal handler. It passes the interrupted %fs base as a fourth argument.
function understudy_signal_entry
  .cfi_startproc
  pushfq  // Linux leaves these flags as the server had them.
  .cfi_adjust_cfa_offset 8
  andl $~FOREIGN_FLAGS, (%rsp)
  popfq
  rdfsbase %rcx
  push %rcx
  mov PROCESSOR_FS_BASE, %rax
  wrfsbase %rax
  call understudy_handle_signal
  pop %rcx
  .cfi_adjust_cfa_offset -8
  wrfsbase %rcx
  ret
  .cfi_endproc

  .section .rodata
  .balign 4
default_mxcsr:
  .long MXCSR_DEFAULT

  .section .note.GNU-stack, "", @progbits
