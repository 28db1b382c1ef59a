#include "textflag.h"

// func loadLines(address unsafe.Pointer, size uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func loadThreeLines(first, second, third unsafe.Pointer)
TEXT ·loadThreeLines(SB), NOSPLIT, $0-24
	MOVQ       first+0(FP), AX
	MOVQ       second+8(FP), BX
	MOVQ       third+16(FP), CX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	PREFETCHT0 (CX)
	RET
