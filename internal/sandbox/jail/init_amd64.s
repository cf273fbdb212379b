#include "textflag.h"
#include "go_asm.h"

// initCode is the whole program of the zygote and of every init. It never runs
// in this process: program.go copies it into an executable of its own. It uses
// no stack and only relative jumps.
//
//	R12  the data segment
//	BX   the current record of a table: nr | tolerated errnos<<32, six arguments, child's table
//	R13  the pid of the last child made by this table
//	R14  what to report on failure: msgFailed, or msgChildFailed in a child

#define pollFDs  0
#define message  320
#define usage    (message+24)
#define iovec    40
#define msghdr   56
#define control  112
#define siginfo  192

#define SYS(nr) MOVL $nr, AX; SYSCALL

// REPORT sends the kind in DI and the words in SI and DX to the daemon.
#define REPORT \
	MOVQ DI, message(R12) \
	MOVQ SI, (message+8)(R12) \
	MOVQ DX, (message+16)(R12) \
	MOVL $const_controlFD, DI \
	LEAQ message(R12), SI \
	MOVL $const_messageSize, DX \
	SYS(1) // write

TEXT initCode<>(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ $const_dataAddr, R12
	MOVQ $(1<<32|const_controlFD), AX // POLLIN
	MOVQ AX, pollFDs(R12)
	MOVQ $(1<<32|const_signalFD), AX
	MOVQ AX, (pollFDs+8)(R12)
	MOVQ $const_tableAddr, iovec(R12)
	MOVQ $const_tableSize, (iovec+8)(R12)
	MOVQ $(const_dataAddr+iovec), (msghdr+16)(R12)
	MOVQ $1, (msghdr+24)(R12)
	MOVQ $(const_dataAddr+control), (msghdr+32)(R12)

wait:
	LEAQ pollFDs(R12), DI
	MOVL $2, SI
	MOVQ $-1, DX
	SYS(7) // poll

	MOVQ $(siginfo-control), (msghdr+40)(R12)
	MOVL $const_controlFD, DI
	LEAQ msghdr(R12), SI
	MOVL $0x40, DX // MSG_DONTWAIT
	SYS(47)       // recvmsg
	MOVQ AX, R15

	// Reaping after receiving makes every reply follow all earlier exits.
	MOVL $const_signalFD, DI
	LEAQ siginfo(R12), SI
	MOVL $128, DX
	SYS(0) // read

	// Whoever sends SIGTERM from outside is sending it to the programs too, and their deaths must not pass for their own.
	// Such a signal has no code, no pid and a user that is not mapped. One whose details a program has had dropped has user 0.
	CMPQ AX, $128
	JNE  reap
	CMPL siginfo(R12), $15
	JNE  reap
	CMPQ (siginfo+8)(R12), $0
	JNE  reap
	CMPL (siginfo+16)(R12), $0
	JNE  exit

reap:
	MOVQ  $-1, DI
	LEAQ  siginfo(R12), SI
	MOVL  $0x40000001, DX // __WALL | WNOHANG
	LEAQ  usage(R12), R10
	SYS(61)              // wait4
	TESTQ AX, AX
	JLE   reaped
	MOVL  $const_msgExited, DI
	MOVQ  AX, SI
	MOVL  siginfo(R12), DX
	REPORT
	JMP   reap

reaped:
	CMPQ  R15, $-11 // EAGAIN
	JEQ   wait
	TESTQ R15, R15
	JLE   exit
	MOVQ  $const_tableAddr, BX
	XORL  R13, R13
	MOVL  $const_msgFailed, R14

record:
	MOVL  (BX), AX
	TESTL AX, AX
	JMI   done
	MOVQ  8(BX), DI
	MOVQ  16(BX), SI
	MOVQ  24(BX), DX
	MOVQ  32(BX), R10
	MOVQ  40(BX), R8
	MOVQ  48(BX), R9
	SYSCALL
	CMPQ  AX, $-4096
	JHI   failed
	CMPQ  56(BX), $0
	JEQ   next
	MOVQ  AX, R13
	TESTQ AX, AX
	JNE   next
	MOVQ  56(BX), BX
	MOVL  $const_msgChildFailed, R14
	JMP   record

failed:
	NEGQ AX
	CMPL AX, $32
	JCC  refuse
	BTL  AX, 4(BX)
	JCC  refuse

next:
	ADDQ $const_recordSize, BX
	JMP  record

refuse:
	MOVQ R14, DI
	MOVQ BX, SI
	MOVQ AX, DX
	JMP  reply

done:
	MOVL $const_msgFailed, R14
	MOVL $const_msgDone, DI
	MOVQ R13, SI

reply:
	REPORT
	CMPL R14, $const_msgFailed
	JNE  exit

	// Drop what the table received or opened.
	XORL DI, DI
	MOVL $(const_controlFD-1), SI
	XORL DX, DX
	SYS(436) // close_range
	MOVL $(const_signalFD+1), DI
	MOVL $-1, SI
	SYS(436)
	JMP  wait

exit:
	MOVL $127, DI
	SYS(231) // exit_group
	QUAD $const_endMark

// func initCodeStart() *byte
TEXT ·initCodeStart(SB), NOSPLIT, $0-8
	LEAQ initCode<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
