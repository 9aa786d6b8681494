package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
)

// search reads secrets of 32 bytes from its input, and prints those that are in the files or in the memory of the processes that it is given.
func search(places []string) {
	secrets, mayStart := map[[16]byte]string{}, make([]bool, 1<<24)
	for _, word := range strings.Fields(string(must(io.ReadAll(os.Stdin)))) {
		middle := [16]byte(must(hex.DecodeString(word))[8:]) // Libraries clamp both ends of a key.
		secrets[middle], mayStart[be.Uint32(middle[:])>>8] = word, true
	}
	look := func(place string, data []byte) {
		for at := 0; at+16 <= len(data); at++ {
			if mayStart[be.Uint32(data[at:])>>8] {
				if word, found := secrets[[16]byte(data[at:])]; found {
					fmt.Println(word, place)
				}
			}
		}
	}
	buffer, zeros := make([]byte, 1<<20+16), make([]byte, 1<<20+16)
	for _, place := range places {
		if _, err := strconv.Atoi(place); err != nil {
			data, _ := os.ReadFile(place)
			look(place, data)
			continue
		}
		maps, _ := os.ReadFile("/proc/" + place + "/maps")
		memory, err := os.Open("/proc/" + place + "/mem")
		for _, line := range strings.Split(string(maps), "\n") {
			var from, to int64
			if n, _ := fmt.Sscanf(line, "%x-%x rw", &from, &to); err == nil && n == 2 && strings.Contains(line, " rw") {
				for ; from < to; from += 1 << 20 {
					if n, _ := memory.ReadAt(buffer[:min(int64(len(buffer)), to-from)], from); !bytes.Equal(buffer[:n], zeros[:n]) {
						look(place, buffer[:n])
					}
				}
			}
		}
	}
}
