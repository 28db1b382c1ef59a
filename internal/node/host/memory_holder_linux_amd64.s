#include "textflag.h"

#define SYS_read 0
#define SYS_dup2 33
#define SYS_nanosleep 35
#define SYS_clone 56
#define SYS_exit 60
#define SYS_setsid 112
#define SYS_prctl 157
#define SYS_close_range 436
#define CLONE_VM 0x100
#define PR_SET_NAME 15

// func cloneHolder(pipeDescriptor int, name *[16]byte, exitDelay *unix.Timespec) (result int)
//
// The child has the parent's stack pointer, so it keeps its arguments in registers and writes no memory.
TEXT ·cloneHolder(SB), NOSPLIT, $0-32
	MOVQ  pipeDescriptor+0(FP), BX
	MOVQ  name+8(FP), R12
	MOVQ  exitDelay+16(FP), R13
	MOVQ  $CLONE_VM, DI
	XORQ  SI, SI
	MOVQ  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ    child
	MOVQ  AX, result+24(FP)
	RET

child:
	// dup2(pipeDescriptor, 0)
	MOVQ BX, DI
	XORQ SI, SI
	MOVQ $SYS_dup2, AX
	SYSCALL

	// close_range(1, ~0, 0). Before Linux 5.9 it fails, and only an exit releases the parent's descriptors.
	MOVQ  $1, DI
	MOVL  $0xffffffff, SI
	XORQ  DX, DX
	MOVQ  $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNZ   exit

	// setsid(), so that a signal to the parent's process group does not end both at once.
	MOVQ $SYS_setsid, AX
	SYSCALL

	// prctl(PR_SET_NAME, name)
	MOVQ $PR_SET_NAME, DI
	MOVQ R12, SI
	MOVQ $SYS_prctl, AX
	SYSCALL

	// read(0, NULL, 1) returns at the end of the pipe, to which nothing is written.
	XORQ DI, DI
	XORQ SI, SI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL

	// nanosleep(exitDelay, NULL)
	MOVQ R13, DI
	XORQ SI, SI
	MOVQ $SYS_nanosleep, AX
	SYSCALL

exit:
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP  exit
