package main

import (
	"bufio"
	"crypto/ed25519"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

func updateOf(id int, changes ...[]byte) []byte {
	return join(u16(id), u16(5<<11), u16(1), u16(0), u16(len(changes)), u16(0), wireName(origin), u16(tSOA), u16(1), join(changes...))
}

func framed(m []byte) []byte { return join(u16(len(m)), m) }

// stranger has no key, and calls from 1,000 addresses in 10.77.0.0/16. It holds idle connections, and sends
// queries and badly signed updates over TCP and UDP. It runs until it is killed.
func stranger(arguments []string) {
	flags := flag.NewFlagSet("stranger", flag.ExitOnError)
	idle := flags.Int("idle", 7000, "idle connections to each target")
	flags.Parse(arguments)
	validity = 900
	forger := &registrar{name: "r3.", key: ed25519.NewKeyFromSeed(make([]byte, 32))}
	var forgeries [][]byte
	for i := 0; i < 5000; i++ {
		forgeries = append(forgeries, forger.sign(updateOf(i, recordsOf(fmt.Sprintf("forged%d.%s", i, origin), 1)...)))
	}
	query := join(u16(1), u16(0), u16(1), u16(0), u16(0), u16(1), wireName("none."+origin), u16(tNS), u16(1), makeRR("", tOPT, 1232, 0x8000, nil))
	source := func(n int) net.IP { return net.IPv4(10, 77, byte(n%1000/4), byte(1+n%4)) }
	var opened, sent atomic.Int64
	for _, target := range flags.Args() {
		target := target
		for n := 0; n < *idle+200; n++ {
			n := n
			go func() {
				for time.Sleep(time.Duration(n) * time.Millisecond); ; time.Sleep(2 * time.Second) {
					conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source(n)}, Timeout: 3 * time.Second}).Dial("tcp", target)
					if err != nil {
						continue
					}
					opened.Add(1)
					go func() {
						for err := error(nil); n < 200 && err == nil; time.Sleep(100 * time.Millisecond) {
							_, err = conn.Write(join(framed(query), framed(query), framed(forgeries[rand.Intn(len(forgeries))])))
							sent.Add(3)
						}
					}()
					io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, 2048))
					conn.Close()
				}
			}()
		}
		go func() {
			var conns []*net.UDPConn
			for n := 0; n < 250; n++ {
				conns = append(conns, must(net.DialUDP("udp", &net.UDPAddr{IP: source(4 * n)}, must(net.ResolveUDPAddr("udp", target)))))
			}
			for ; ; time.Sleep(10 * time.Millisecond) {
				for i := 0; i < 30; i++ {
					conns[rand.Intn(len(conns))].Write(forgeries[rand.Intn(len(forgeries))])
					sent.Add(1)
				}
			}
		}()
	}
	for ; ; time.Sleep(2 * time.Second) {
		fmt.Println("connections", opened.Load(), "messages", sent.Load())
	}
}

// hostileRegistrar has a real key. It sends padded updates beyond its share, other ones to each site, thefts,
// and names that are ground to lie just after the recorder's in the NSEC3 chain. It runs until it is killed.
func hostileRegistrar(arguments []string) {
	flags := flag.NewFlagSet("registrar", flag.ExitOnError)
	name, file := flags.String("name", "", "its name"), flags.String("key", "", "its .private file")
	pause := flags.Duration("pause", 10*time.Millisecond, "between two updates to one site")
	toAll := flags.Bool("to-all", false, "ask for signed verdicts, so that no site holds an update back behind an earlier one")
	flags.Parse(arguments)
	validity = 120
	words := strings.Fields(strings.Split(string(must(os.ReadFile(*file))), "PrivateKey:")[1])
	r := &registrar{name: *name + ".", key: ed25519.NewKeyFromSeed(must(base64.StdEncoding.DecodeString(words[0])))}
	r.tag = must(strconv.Atoi((*file)[len(*file)-13 : len(*file)-8]))
	var neighbours []string
	for victim, n := 0, 0; victim < 100; n++ {
		if text := fmt.Sprintf("z%s-%d.%s", *name, n, origin); nameHash(text)-nameHash(fmt.Sprintf("c%d.%s", victim, origin)) < 1<<50 {
			neighbours, victim = append(neighbours, text), victim+1
		}
	}
	next := func(id int) []byte {
		own := neighbours[rand.Intn(len(neighbours))]
		changes := [][]byte{makeRR(own, 255, 255, 0, nil)}
		switch rand.Intn(10) {
		case 0:
			changes = recordsOf(fmt.Sprintf("d%d.%s", rand.Intn(2000), origin), 1e7)
		case 1:
			for len(changes) < 300 {
				changes = append(changes, makeRR(fmt.Sprintf("z%s-pad%d.%s", *name, len(changes)%100, origin), tNS, 1, 60, wireName(fmt.Sprintf("ns%d.example.", len(changes)%3))))
			}
		case 2, 3, 4, 5:
			changes = append(changes, makeRR(own, tNS, 1, 60, wireName("ns.example.")))
		}
		m := updateOf(id, changes...)
		if *toAll {
			m = join(m, makeRR("", tOPT, 1232, 0, join(u16(65302), u16(0))))
			m[11]++
		}
		return r.sign(m)
	}
	var codes [16]atomic.Int64
	for _, target := range flags.Args() {
		target := target
		go func() {
			for ; ; time.Sleep(200 * time.Millisecond) {
				conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 77, 255, 1)}, Timeout: time.Second}).Dial("tcp", target)
				if err != nil {
					continue
				}
				go func() {
					for replies := bufio.NewReader(conn); ; {
						reply, err := readFramed(replies)
						if err != nil {
							conn.Close()
							return
						}
						codes[reply[3]&15].Add(1)
					}
				}()
				for id := 0; err == nil; id++ {
					_, err = conn.Write(framed(next(id)))
					time.Sleep(*pause)
				}
			}
		}()
	}
	for ; ; time.Sleep(2 * time.Second) {
		fmt.Println("saved", codes[0].Load(), "servfail", codes[2].Load(), "refused", codes[5].Load())
	}
}
