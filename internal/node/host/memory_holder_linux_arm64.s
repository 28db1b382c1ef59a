#include "textflag.h"

#define SYS_dup3 24
#define SYS_read 63
#define SYS_exit 93
#define SYS_nanosleep 101
#define SYS_setsid 157
#define SYS_prctl 167
#define SYS_clone 220
#define SYS_close_range 436
#define CLONE_VM 0x100
#define PR_SET_NAME 15

// func cloneHolder(pipeDescriptor int, name *[16]byte, exitDelay *unix.Timespec) (result int)
//
// It has the steps of memory_holder_linux_amd64.s, which explains them.
TEXT ·cloneHolder(SB), NOSPLIT, $0-32
	MOVD pipeDescriptor+0(FP), R19
	MOVD name+8(FP), R20
	MOVD exitDelay+16(FP), R21
	MOVD $CLONE_VM, R0
	MOVD ZR, R1
	MOVD $SYS_clone, R8
	SVC
	CBZ  R0, child
	MOVD R0, result+24(FP)
	RET

child:
	// dup3(pipeDescriptor, 0, 0)
	MOVD R19, R0
	MOVD ZR, R1
	MOVD ZR, R2
	MOVD $SYS_dup3, R8
	SVC

	// close_range(1, ~0, 0)
	MOVD $1, R0
	MOVD $0xffffffff, R1
	MOVD ZR, R2
	MOVD $SYS_close_range, R8
	SVC
	CBNZ R0, exit

	// setsid()
	MOVD $SYS_setsid, R8
	SVC

	// prctl(PR_SET_NAME, name)
	MOVD $PR_SET_NAME, R0
	MOVD R20, R1
	MOVD $SYS_prctl, R8
	SVC

	// read(0, NULL, 1)
	MOVD ZR, R0
	MOVD ZR, R1
	MOVD $1, R2
	MOVD $SYS_read, R8
	SVC

	// nanosleep(exitDelay, NULL)
	MOVD R21, R0
	MOVD ZR, R1
	MOVD $SYS_nanosleep, R8
	SVC

exit:
	MOVD ZR, R0
	MOVD $SYS_exit, R8
	SVC
	B    exit
