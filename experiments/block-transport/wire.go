// Delays IP packets on the tun device `wire` by a table of round trips, so that the kernel's own TCP
// runs over the distances that the lab's proxy would play. See `over-tcp`.
//
// Site i dials 127.0.1.i, and the port names the site that it wants. Each packet comes back with its two
// addresses swapped, which leaves its checksums right.
//
//	wire TABLE.csv LOSS_PERCENT MBIT_PER_PATH
package main

import (
	"encoding/binary"
	"encoding/csv"
	"math/rand"
	"os"
	"strconv"
	"syscall"
	"time"
	"unsafe"
)

const sites = 7

// A path's queue holds what it can send in this time. More is lost.
const maxQueue = 50 * time.Millisecond

type packet struct {
	due  time.Time
	data []byte
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func number(text string) float64 { return must(strconv.ParseFloat(text, 64)) }

// The sites at both ends, from 0. `septet up` gives each four ports, from the twentieth of its hundred.
func ends(ip []byte) (from, to int) {
	dialer, source, target := int(ip[19])-1, binary.BigEndian.Uint16(ip[20:]), binary.BigEndian.Uint16(ip[22:])
	listener := (int(min(source, target))%100 - 20) / 4
	if target < source {
		return dialer, listener
	}
	return listener, dialer
}

func deliver(fd int, queues *[sites * sites]chan packet) {
	var heads [sites * sites]packet
	for pause := (syscall.Timespec{Nsec: 400e3}); ; syscall.Nanosleep(&pause, nil) {
		now := time.Now()
		for i, queue := range queues {
			for heads[i].data != nil || len(queue) > 0 {
				if heads[i].data == nil {
					heads[i] = <-queue
				}
				if heads[i].due.After(now) {
					break
				}
				syscall.Write(fd, heads[i].data)
				heads[i].data = nil
			}
		}
	}
}

func main() {
	table := must(csv.NewReader(must(os.Open(os.Args[1]))).ReadAll())
	lossPercent, mbit := number(os.Args[2]), number(os.Args[3])
	fd := must(syscall.Open("/dev/net/tun", syscall.O_RDWR, 0))
	request := [40]byte{'w', 'i', 'r', 'e', 16: 0x01, 17: 0x10} // IFF_TUN | IFF_NO_PI
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		panic(errno)
	}
	var queues [sites * sites]chan packet
	for i := range queues {
		queues[i] = make(chan packet, 1<<15)
	}
	go deliver(fd, &queues)
	var busyUntil [sites * sites]time.Time
	for buffer := make([]byte, 2048); ; {
		n, _ := syscall.Read(fd, buffer)
		from, to := ends(buffer)
		if n < 40 || buffer[0] != 0x45 || min(from, to) < 0 || max(from, to) >= sites {
			continue
		}
		path, now := sites*from+to, time.Now()
		queued := max(0, busyUntil[path].Sub(now))
		if queued > maxQueue || rand.Float64()*100 < lossPercent {
			continue
		}
		busyUntil[path] = now.Add(queued + time.Duration(float64(n)*8e3/mbit))
		data := append([]byte(nil), buffer[:n]...)
		copy(data[12:], buffer[16:20])
		copy(data[16:], buffer[12:16])
		queues[path] <- packet{busyUntil[path].Add(time.Duration(number(table[from+1][to+1]) * 5e5)), data}
	}
}
