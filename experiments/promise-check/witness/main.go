// Command witness records what clients of a Septet cluster send and get back, and judges that
// record. It was written from the documents alone, and uses only Go's standard library.
package main

import (
	"fmt"
	"os"
)

func main() {
	commands := map[string]func([]string){"record": record, "judge": judge, "wire": wire, "stranger": stranger, "registrar": hostileRegistrar, "search": search}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Println("usage: witness record|judge|wire|stranger|registrar|search -h")
		os.Exit(2)
	}
	commands[os.Args[1]](os.Args[2:])
}

func must[T any](value T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, "witness:", err)
		os.Exit(2)
	}
	return value
}

// All times are microseconds of the Unix time at the start, plus the uptime since.

// Ack is one reply to an update.
type Ack struct {
	Site   int // 0 for a guard or `septet update`, which speak for three sites
	At     int64
	Rcode  int
	EDE    int    `json:",omitempty"`
	Signed bool   `json:",omitempty"`
	Bad    string `json:",omitempty"` // why its signature proves nothing
}

// Update is one signed message, with all replies to it and to its copies.
type Update struct {
	Kind    string // once, step, poison, theft, attempt, seed or drop
	Path    string // signed, one-site, guard-sig0, guard-key or cli
	Name    string
	Version int  // what its records hold. For a deletion, its place in the name's order
	Delete  bool `json:",omitempty"`
	Twin    bool `json:",omitempty"` // it writes the same to "t" + Name
	Sent    int64
	Decided int64 // 0 if there never was an outcome
	Rcode   int   // the outcome. 2 is "unknown"
	Acks    []Ack
}

// Answer is one question to one server, and what its reply said.
type Answer struct {
	Round   int
	Server  int // 1 to 7 sites, 8 the fresh guard, 9 the nearest guard, 10 a secondary
	Name    string
	Type    int
	NoEDNS  bool `json:",omitempty"`
	NoDO    bool `json:",omitempty"`
	TCP     bool `json:",omitempty"`
	Dated   bool `json:",omitempty"` // it asks for ZONEVERSION
	Sent    int64
	Got     int64    `json:",omitempty"` // 0 if nothing came in 3 s
	Rcode   int      `json:",omitempty"`
	EDE     int      `json:",omitempty"`
	Value   int      // the version that it shows, or absent, or unsaid
	Serial  uint32   `json:",omitempty"` // of an SOA answer, the seal or ZONEVERSION
	Trailer uint32   `json:",omitempty"` // of the SOA in a negative answer
	Spans   []uint64 `json:",omitempty"` // each NSEC3 record's owner and next hash, 8 bytes of each
	Bad     string   `json:",omitempty"` // why it does not validate
}

const absent, unsaid = -1, -2

// Snapshot is a whole zone: an export, or a transfer.
type Snapshot struct {
	Server    int // 0 for `septet export`
	Final     bool
	Sent, Got int64
	Failed    string `json:",omitempty"`
	Warning   string `json:",omitempty"`
	Bad       string `json:",omitempty"`
	Serial    uint32
	Base      int // how many imported delegations it has
	Values    map[string]int
}

// Line is one line of the record.
type Line struct {
	U   *Update   `json:",omitempty"`
	A   *Answer   `json:",omitempty"`
	S   *Snapshot `json:",omitempty"`
	Lag []int64   `json:",omitempty"` // when the recorder itself was held up, and for how long
}
