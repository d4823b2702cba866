//go:build gc

#include "textflag.h"

// func prefetch(runs []uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVD runs_base+0(FP), R0
	MOVD runs_len+8(FP), R1

run:
	CBZ    R1, done
	MOVD.P 8(R0), R2
	SUB    $1, R1

line:
	PRFM (R2), PLDL1KEEP
	ADD  $63, R2         // the next line, and one fewer to go
	TST  $63, R2
	BNE  line
	B    run

done:
	RET
