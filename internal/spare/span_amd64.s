//go:build gc

#include "textflag.h"

// func prefetchSpan(from, to uintptr)
TEXT ·prefetchSpan(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ to+8(FP), CX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JCS        next
	RET
