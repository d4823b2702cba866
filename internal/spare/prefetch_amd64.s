//go:build gc

#include "textflag.h"

// func prefetch(runs []uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ runs_base+0(FP), SI
	MOVQ runs_len+8(FP), CX

run:
	TESTQ CX, CX
	JZ    done
	MOVQ  (SI), AX
	ADDQ  $8, SI
	DECQ  CX

line:
	PREFETCHT0 (AX)
	ADDQ       $63, AX // the next line, and one fewer to go
	TESTQ      $63, AX
	JNZ        line
	JMP        run

done:
	RET
