package main

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const freshGuard, nearestGuard, secondary = 8, 9, 10

var (
	began                      = time.Now()
	lines                      = make(chan Line, 1<<18)
	addresses                  = map[int]string{}
	septet, clusterFile, outTo string
	validity                   int
	ended, givenUp             atomic.Bool
	working                    sync.WaitGroup
	undecided                  atomic.Int64
	registrars                 []*registrar

	shared  sync.Mutex // guards what follows
	random  *rand.Rand
	updates []*flight
	recent  []string
)

func now() int64 { return began.UnixMicro() + time.Since(began).Microseconds() }

func pick(n int) int { shared.Lock(); defer shared.Unlock(); return random.Intn(n) }

type registrar struct {
	name, file string
	tag        int
	key        ed25519.PrivateKey
	id         atomic.Int32
	links      [8]*link
}

// flight is an update on its way.
type flight struct {
	sync.Mutex
	Update
	by     *registrar
	bytes  []byte
	digest [32]byte
	votes  map[string]map[int]bool
	taken  map[int]bool // the sites that said 49155
	asked  [8]int64     // when the site was asked, or 0 if it owes no reply
	done   chan struct{}
}

// link is one registrar's TCP connection to one site. It is dialled when needed.
type link struct {
	sync.Mutex
	site    int
	queue   chan *flight
	waiting map[int]*flight
}

func (l *link) run() {
	var conn net.Conn
	var broken *atomic.Bool
	for f := range l.queue {
		if conn == nil || broken.Load() {
			var err error
			if conn, err = net.DialTimeout("tcp", addresses[l.site], time.Second); err != nil {
				conn = nil
				for f.owesNothing(l.site); len(l.queue) > 0; {
					(<-l.queue).owesNothing(l.site)
				}
				continue
			}
			broken = new(atomic.Bool)
			go l.read(conn, broken)
		}
		l.Lock()
		l.waiting[int(be.Uint16(f.bytes))] = f
		l.Unlock()
		conn.SetWriteDeadline(time.Now().Add(20 * time.Second))
		if _, err := conn.Write(join(u16(len(f.bytes)), f.bytes)); err != nil {
			conn.Close()
			f.owesNothing(l.site)
		}
	}
}

func readFramed(r io.Reader) ([]byte, error) {
	var length [2]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	data := make([]byte, be.Uint16(length[:]))
	_, err := io.ReadFull(r, data)
	return data, err
}

func (l *link) read(conn net.Conn, broken *atomic.Bool) {
	for r := bufio.NewReader(conn); ; {
		data, err := readFramed(r)
		if err != nil {
			break
		}
		if at, m := now(), parse(data); m != nil {
			l.Lock()
			f := l.waiting[m.id]
			l.Unlock()
			if f != nil {
				f.reply(l.site, at, m)
			}
		}
	}
	broken.Store(true)
	conn.Close()
	l.Lock()
	defer l.Unlock()
	for _, f := range l.waiting {
		f.owesNothing(l.site)
	}
}

func (f *flight) owesNothing(site int) { f.Lock(); f.asked[site] = 0; f.Unlock() }

func (f *flight) decide(at int64, rcode int) {
	if f.Decided == 0 {
		f.Decided, f.Rcode = at, rcode
		close(f.done)
	}
}

func (f *flight) reply(site int, at int64, m *message) {
	ack, roster := Ack{Site: site, At: at, Rcode: m.rcode, EDE: m.ede}, ""
	if option := m.options[65302]; option != nil {
		roster, ack.Bad = checkAck(site, f.digest, m.rcode, m.ede, option)
		ack.Signed = ack.Bad == ""
	}
	f.Lock()
	defer f.Unlock()
	f.asked[site] = 0
	if len(f.Acks) < 60 || m.rcode != 2 {
		f.Acks = append(f.Acks, ack)
	}
	switch {
	case f.Path == "one-site" && m.rcode != 2:
		f.decide(at, m.rcode)
	case ack.Signed:
		vote := fmt.Sprint(m.rcode, m.ede, roster)
		if f.votes[vote] == nil {
			f.votes[vote] = map[int]bool{}
		}
		if f.votes[vote][site] = true; len(f.votes[vote]) == 3 {
			f.decide(at, m.rcode)
		}
	case m.ede == 49155:
		if f.taken[site] = true; len(f.taken) == 5 {
			f.decide(at, 2)
		}
	}
}

// ask sends the same bytes to those sites that owe no reply, or have been silent for 20 s.
func (f *flight) ask(sites ...int) {
	for _, site := range sites {
		f.Lock()
		due := f.asked[site] == 0 || now()-f.asked[site] > 20e6
		if due {
			f.asked[site] = now()
		}
		f.Unlock()
		if due {
			select {
			case f.by.links[site].queue <- f:
			default:
				f.owesNothing(site)
			}
		}
	}
}

func (r *registrar) sign(m []byte) []byte {
	t := int(time.Now().Unix())
	head := join(u16(0), []byte{15, 0}, u32(0), u32(t+validity), u32(t-60), u16(r.tag), wireName(r.name))
	out := join(m, makeRR("", 24, 255, 0, join(head, ed25519.Sign(r.key, join(head, m)))))
	out[11]++
	return out
}

func exchangeTCP(address string, m []byte, patience time.Duration) ([]byte, error) {
	conn, err := net.DialTimeout("tcp", address, patience)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(patience))
	conn.Write(join(u16(len(m)), m))
	return readFramed(conn)
}

func script(u *Update, name string) string {
	text := fmt.Sprintf("update delete %s\nupdate delete ns.%s\n", name, name)
	if !u.Delete {
		text += fmt.Sprintf("update add %s 60 NS v%d.example.\nupdate add %s 60 NS ns.%s\nupdate add ns.%s 60 A %v\n",
			name, u.Version, name, name, name, net.IP(u32(10<<24|u.Version)))
		if hasDS(name) {
			text += fmt.Sprintf("update add %s 60 DS 1 13 2 %08x%056x\n", name, u.Version, 0)
		}
	}
	return text
}

// send returns the outcome's code, or 2 if that is unknown.
func send(by *registrar, u Update, prerequisites ...[]byte) int {
	undecided.Add(1)
	defer undecided.Add(-1)
	var changes [][]byte
	text, names := "", []string{u.Name}
	if u.Twin {
		names = append(names, "t"+u.Name)
	}
	for _, name := range names {
		if text += script(&u, name); u.Kind != "attempt" && u.Kind != "once" {
			changes = append(changes, makeRR(name, 255, 255, 0, nil), makeRR("ns."+name, 255, 255, 0, nil))
		}
		if !u.Delete {
			changes = append(changes, recordsOf(name, u.Version)...)
		}
	}
	option := join(u16(65302), u16(0))
	if u.Path != "signed" {
		option = nil
	}
	m := join(u16(int(by.id.Add(1))), u16(5<<11), u16(1), u16(len(prerequisites)), u16(len(changes)), u16(1),
		wireName(origin), u16(tSOA), u16(1), join(prerequisites...), join(changes...), makeRR("", tOPT, 1232, 0, option))
	if u.Path != "guard-key" {
		m = by.sign(m)
	}
	f := &flight{Update: u, by: by, bytes: m, digest: derive("septet 1 acknowledged update", m),
		votes: map[string]map[int]bool{}, taken: map[int]bool{}, done: make(chan struct{})}
	f.Sent, f.Rcode = now(), 2
	shared.Lock()
	updates = append(updates, f)
	if len(recent) < 64 {
		recent = append(recent, u.Name)
	}
	recent[len(updates)%len(recent)] = u.Name
	shared.Unlock()

	spoken := func(rcode, ede int, note string) {
		f.Lock()
		defer f.Unlock()
		if f.Acks = append(f.Acks, Ack{At: now(), Rcode: rcode, EDE: ede, Bad: note}); rcode != 2 {
			f.decide(now(), rcode)
		}
	}
	sites := []int{1, 2, 3, 4, 5, 6, 7}
	switch u.Path {
	case "cli":
		command := exec.Command(septet, "update", "--cluster", clusterFile, "--key", by.file, "--timeout", "100s", "--receipts", outTo+"/receipts")
		command.Stdin = strings.NewReader(text + "send\n")
		said, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code == 0 {
			spoken(0, 0, "")
		} else {
			spoken(map[bool]int{true: 5, false: 2}[code == 1], 0, string(said))
		}
	case "guard-sig0", "guard-key":
		// A copy of what the guard signs is a second update, once the guard has forgotten the first.
		for again := true; again && f.Decided == 0 && !givenUp.Load(); again = u.Path == "guard-sig0" {
			reply, _ := exchangeTCP(addresses[freshGuard], m, 15*time.Second)
			if m := parse(reply); m != nil {
				spoken(m.rcode, m.ede, string(m.options[15][min(2, len(m.options[15])):]))
			}
			if f.Decided == 0 {
				time.Sleep(250 * time.Millisecond)
			}
		}
	default:
		for waiting := true; waiting && !givenUp.Load(); {
			if u.Path == "one-site" {
				f.ask(sites[pick(7)])
			} else {
				f.ask(sites...)
			}
			select {
			case <-f.done:
				waiting = false
			case <-time.After(time.Duration(250+min(750, (now()-f.Sent)/1e4)) * time.Millisecond):
			}
		}
		if u.Kind != "attempt" && pick(10) == 0 {
			time.AfterFunc(time.Duration(pick(20000))*time.Millisecond, func() { f.ask(sites...) })
		}
	}
	f.Lock()
	rcode := f.Rcode
	f.Unlock()
	if rcode == 0 && pick(2) == 0 {
		question(u.Name, tNS)
	} else if rcode == 0 && pick(8) == 0 {
		question(origin, tSOA)
	}
	return rcode
}

// A counter is a name with one writer, who sends the next version when the last has an outcome.
type counter struct {
	name    string
	by      *registrar
	path    string
	twin    bool
	version int
	present bool
}

func (c *counter) step() bool {
	var prerequisites [][]byte
	if swap := pick(2) == 0; swap && c.present {
		prerequisites = [][]byte{makeRR(c.name, tNS, 1, 0, wireName(fmt.Sprintf("v%d.example.", c.version))), makeRR(c.name, tNS, 1, 0, wireName("ns."+c.name))}
	} else if swap {
		prerequisites = [][]byte{makeRR(c.name, 255, 254, 0, nil)}
	}
	if kind := pick(20); kind == 0 && c.path == "signed" {
		return send(c.by, Update{Kind: "poison", Path: c.path, Name: c.name, Version: 1e7}, makeRR(c.name, tNS, 1, 0, wireName("v0.example."))) != 2
	} else if kind == 1 && c.present && c.path == "signed" {
		return send(registrars[0], Update{Kind: "theft", Path: c.path, Name: c.name, Version: 1e7}) != 2
	}
	c.version, c.present = c.version+1, !c.present || pick(5) != 0
	return send(c.by, Update{Kind: "step", Path: c.path, Name: c.name, Version: c.version, Delete: !c.present, Twin: c.twin}, prerequisites...) == 0
}

// race creates a name, has the crowd try to take it for 1.5 s, and drops it after 1 s of that.
func race(number int, crowd []*registrar, perSecond int) {
	name := fmt.Sprintf("race%d.%s", number, origin)
	if send(registrars[0], Update{Kind: "seed", Path: "signed", Name: name, Version: 1}) != 0 {
		return
	}
	start := time.Now()
	for i := 0; i < perSecond*3/2; i++ {
		i := i
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		if i == perSecond {
			spawn(func() {
				send(registrars[0], Update{Kind: "drop", Path: "signed", Name: name, Version: 2, Delete: true})
			})
		}
		if undecided.Load() < 8000 {
			spawn(func() {
				send(crowd[pick(len(crowd))], Update{Kind: "attempt", Path: "signed", Name: name, Version: 3 + i}, makeRR(name, 255, 254, 0, nil))
			})
		}
	}
}

func spawn(work func()) { working.Add(1); go func() { defer working.Done(); work() }() }

// every calls work so often a second, and makes up for at most 0.1 s that it has missed.
func every(perSecond float64, work func(int)) {
	spawn(func() {
		due := time.Now()
		for i := 0; perSecond > 0 && !ended.Load(); i++ {
			work(i)
			if due = due.Add(time.Duration(1e9 / perSecond)); time.Since(due) > 100*time.Millisecond {
				due = time.Now()
			}
			for !ended.Load() && time.Until(due) > 0 {
				time.Sleep(min(time.Until(due), 200*time.Millisecond))
			}
		}
	})
}

// A resolver asks one server over UDP, once. A query that is lost stays lost.
type resolver struct {
	sync.Mutex
	server  int
	conns   []*net.UDPConn
	next    int
	waiting map[int]*asked
}

type asked struct {
	*Answer
	bytes []byte
}

var resolvers []*resolver
var rounds atomic.Int64

func (r *resolver) take(id int) *asked {
	r.Lock()
	defer r.Unlock()
	q := r.waiting[id]
	delete(r.waiting, id)
	return q
}

func (q *asked) overTCP() {
	q.TCP = true
	if reply, err := exchangeTCP(addresses[q.Server], q.bytes, 3*time.Second); err == nil {
		q.Got = now()
		q.read(parse(reply))
	}
	lines <- Line{A: q.Answer}
}

func (r *resolver) listen(conn *net.UDPConn) {
	for buffer := make([]byte, 4096); ; {
		n, err := conn.Read(buffer)
		at := now()
		if err != nil || n < 12 {
			continue
		}
		if q := r.take(int(be.Uint16(buffer))); q != nil && buffer[2]&2 != 0 {
			go q.overTCP()
		} else if q != nil {
			q.Got = at
			q.read(parse(buffer[:n]))
			lines <- Line{A: q.Answer}
		}
	}
}

// question puts one question to all servers at once.
func question(name string, typ int) {
	round, style, first := int(rounds.Add(1)), pick(60), pick(len(resolvers))
	opt, extra := makeRR("", tOPT, 1232, 0x8000, nil), 1
	if style < 12 {
		opt = makeRR("", tOPT, 1232, 0x8000, join(u16(19), u16(0)))
	} else if style < 18 {
		opt, extra = nil, 0
	} else if style < 22 {
		opt = makeRR("", tOPT, 1232, 0, nil)
	}
	body := join(u16(0), u16(1), u16(0), u16(0), u16(extra), wireName(name), u16(typ), u16(1), opt)
	for i := range resolvers {
		r := resolvers[(first+i)%len(resolvers)]
		if r.server == secondary && round%10 != 0 {
			continue
		}
		q := &asked{Answer: &Answer{Round: round, Server: r.server, Name: name, Type: typ, NoEDNS: extra == 0, Dated: style < 12, NoDO: style >= 18 && style < 22, Value: unsaid}}
		r.Lock()
		r.next = (r.next + 1) & 0xffff
		id := r.next
		if q.bytes, q.Sent = join(u16(id), body), now(); style < 58 {
			r.waiting[id] = q
		}
		r.Unlock()
		if style >= 58 {
			go q.overTCP()
		} else {
			r.conns[id%len(r.conns)].WriteToUDP(q.bytes, resolved[r.server])
		}
	}
}

var resolved = map[int]*net.UDPAddr{}

func transfer(s *Snapshot) {
	dialer := net.Dialer{Timeout: time.Second}
	if strings.HasPrefix(addresses[s.Server], "10.9.") {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(10, 9, 0, 1)} // The one address that may transfer.
	}
	conn, err := dialer.Dial("tcp", addresses[s.Server])
	if err != nil {
		s.Failed = err.Error()
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(60 * time.Second))
	query := join(u16(1), u16(0), u16(1), u16(0), u16(0), u16(0), wireName(origin), u16(tAXFR), u16(1))
	conn.Write(join(u16(len(query)), query))
	var all []rr
	for r := bufio.NewReader(conn); len(all) < 2 || all[len(all)-1].typ != tSOA; {
		data, err := readFramed(r)
		m := parse(data)
		if err != nil || m == nil || m.rcode != 0 {
			s.Failed = fmt.Sprintf("after %d records: %v, %x", len(all), err, data[:min(4, len(data))])
			return
		}
		all = append(all, m.rrs...)
	}
	s.Got, s.Serial = now(), serialOf(all[0])
	s.Values, s.Bad = valuesIn(all)
	base, foreign, next := map[string]bool{}, map[string]bool{}, map[uint64]uint64{}
	for _, r := range all {
		if r.typ == tNS && r.name[0] == 'd' {
			base[r.name] = true
		} else if r.typ == tNS && r.name[0] == 'z' { // Such names belong to the scenario, and not to the recorder.
			foreign[r.name] = true
		} else if r.typ == tNSEC3 {
			owner, following := spanOf(r)
			next[owner] = following
		}
	}
	steps := 1
	for at := next[nameHash(origin)]; at != nameHash(origin) && steps <= len(next); at = next[at] {
		steps++
	}
	if s.Base = len(base); steps != len(next) || len(next) != s.Base+len(foreign)+len(s.Values)+2 {
		s.Bad += fmt.Sprintf("the NSEC3 chain has %d of %d links, for %d delegations", steps, len(next), s.Base+len(s.Values))
	}
	if serialOf(all[len(all)-1]) != s.Serial {
		s.Bad += "it ends with another serial"
	}
	s.Bad += validate(all)
}

func export(s *Snapshot) {
	var out, said bytes.Buffer
	command := exec.Command(septet, "export", "--cluster", clusterFile)
	command.Stdout, command.Stderr = &out, &said
	if command.Run() != nil {
		s.Failed = "exit: " + said.String()
		return
	}
	s.Got, s.Warning, s.Values = now(), said.String(), map[string]int{}
	for _, line := range strings.Split(out.String(), "\n") {
		if f := strings.SplitN(line, "\t", 5); len(f) == 5 && f[3] == "SOA" {
			serial, _ := strconv.Atoi(strings.Fields(f[4])[2])
			s.Serial = uint32(serial)
		} else if len(f) == 5 && f[3] == "NS" && f[0][0] == 'd' {
			s.Base++
		} else if len(f) == 5 && f[3] == "NS" && f[4][0] == 'v' {
			s.Values[f[0]], _ = strconv.Atoi(strings.Split(f[4][1:], ".")[0])
		}
	}
	if s.Final {
		os.WriteFile(outTo+"/export.zone", out.Bytes(), 0o644)
	}
}

func snapshot(server int, final bool) {
	s := &Snapshot{Server: server, Final: final, Sent: now()}
	if server == 0 {
		export(s)
	} else {
		transfer(s)
	}
	lines <- Line{S: s}
}

func record(arguments []string) {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	flags.StringVar(&septet, "septet", "septet", "the executable")
	flags.StringVar(&clusterFile, "cluster", "cluster.json", "the cluster file")
	flags.StringVar(&outTo, "out", ".", "the folder for history.jsonl")
	keys := flags.String("keys", ".", "the folder with the keys of registrars r1 to rN. The fresh guard must have r2's")
	fresh, nearest := flags.String("fresh", "", "a fresh guard"), flags.String("nearest", "", "a nearest guard")
	follower := flags.String("secondary", "", "a secondary")
	seed, base := flags.Int64("seed", 1, "the seed"), flags.Int("base", 0, "how many delegations dN were imported")
	rate, questions := flags.Float64("updates", 300, "updates a second"), flags.Float64("questions", 200, "more questions a second, each for all servers")
	attempts, racers := flags.Int("attempts", 0, "attempts a second in races"), flags.Int("racers", 48, "registrars in races")
	snapshots := flags.Float64("snapshots", 0.3, "exports and transfers a second")
	oneSite := flags.Bool("one-site", true, "also send some updates to one site only, and believe it")
	flags.IntVar(&validity, "validity", 900, "for how many seconds a SIG(0) is good")
	flags.Parse(arguments)
	random = rand.New(rand.NewSource(*seed))
	debug.SetGCPercent(400)

	var cluster struct {
		Dnskey   string
		Replicas []struct {
			Id       int
			Host     string
			Dns_port int
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile(clusterFile)), &cluster))
	zoneKey = must(base64.StdEncoding.DecodeString(strings.Fields(cluster.Dnskey)[7]))
	sum := 0
	for data := join([]byte{1, 1, 3, 15}, zoneKey); len(data) > 0; data = data[2:] {
		sum += int(be.Uint16(data))
	}
	keyTag = uint16(sum + sum>>16)
	for _, r := range cluster.Replicas {
		addresses[r.Id] = fmt.Sprintf("%s:%d", r.Host, r.Dns_port)
	}
	addresses[freshGuard], addresses[nearestGuard], addresses[secondary] = *fresh, *nearest, *follower
	for n := 1; ; n++ {
		files, _ := filepath.Glob(fmt.Sprintf("%s/Kr%d.+*.private", *keys, n))
		if len(files) == 0 {
			break
		}
		words := strings.Fields(strings.Split(string(must(os.ReadFile(files[0]))), "PrivateKey:")[1])
		r := &registrar{name: fmt.Sprintf("r%d.", n), file: files[0], key: ed25519.NewKeyFromSeed(must(base64.StdEncoding.DecodeString(words[0])))}
		r.tag = must(strconv.Atoi(files[0][len(files[0])-13 : len(files[0])-8]))
		for site := 1; site <= 7; site++ {
			r.links[site] = &link{site: site, queue: make(chan *flight, 4096), waiting: map[int]*flight{}}
			go r.links[site].run()
		}
		registrars = append(registrars, r)
	}
	for server := 1; server <= secondary; server++ {
		if addresses[server] != "" {
			r := &resolver{server: server, waiting: map[int]*asked{}}
			resolved[server] = must(net.ResolveUDPAddr("udp", addresses[server]))
			for i := 0; i < 4; i++ {
				conn := must(net.ListenUDP("udp4", nil))
				must(conn.SyscallConn()).Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 16<<20) })
				r.conns = append(r.conns, conn)
				go r.listen(conn)
			}
			resolvers = append(resolvers, r)
		}
	}

	file, written := must(os.Create(outTo+"/history.jsonl")), make(chan bool)
	go func() {
		out := bufio.NewWriterSize(file, 1<<20)
		for encoder := json.NewEncoder(out); ; {
			if line := <-lines; line.U == nil && line.A == nil && line.S == nil && line.Lag == nil {
				written <- out.Flush() == nil
			} else {
				encoder.Encode(line)
			}
		}
	}()
	go func() {
		for tick := 0; ; tick++ {
			before := now()
			if time.Sleep(10 * time.Millisecond); now()-before > 60e3 {
				lines <- Line{Lag: []int64{before, now() - before - 10e3}}
			}
			for _, r := range resolvers[:map[bool]int{true: len(resolvers)}[tick%50 == 0]] {
				r.Lock()
				for id, q := range r.waiting {
					if before-q.Sent > 3e6 {
						delete(r.waiting, id)
						lines <- Line{A: q.Answer}
					}
				}
				r.Unlock()
			}
		}
	}()

	// Registrar r1 only steals, and seeds and drops the names of races. r2's key is at the guard.
	others := registrars[2:]
	idle, viaCLI := make(chan *counter, 1000), make(chan *counter, 100)
	for i := 0; i < 600; i++ {
		c := &counter{name: fmt.Sprintf("c%d.%s", i, origin), by: others[i%len(others)], path: "signed", twin: i%7 == 0}
		if i%20 == 1 && *fresh != "" {
			c.path = "guard-sig0"
		} else if i%20 == 2 && *fresh != "" {
			c.path, c.by = "guard-key", registrars[1]
		} else if i%20 == 3 && *oneSite {
			c.path = "one-site"
		} else if i%50 == 4 {
			c.path = "cli"
			viaCLI <- c
			continue
		}
		idle <- c
	}
	var renewed atomic.Int64
	advance := func(from chan *counter) bool {
		select {
		case c := <-from:
			spawn(func() {
				if !c.step() { // Its state is not known any more.
					c = &counter{name: fmt.Sprintf("cx%d.%s", renewed.Add(1), origin), by: c.by, path: c.path}
				}
				from <- c
			})
			return true
		default:
			return false
		}
	}
	every(*rate, func(i int) {
		if (i%5 == 0 || !advance(idle)) && undecided.Load() < 1000+int64(*attempts)*4 {
			spawn(func() {
				send(others[pick(len(others))], Update{Kind: "once", Path: "signed", Name: fmt.Sprintf("o%d.%s", i, origin), Version: 1})
			})
		}
	})
	every(min(2, *rate), func(int) { advance(viaCLI) })
	if *attempts > 0 {
		every(2, func(i int) { spawn(func() { race(i, others[:*racers], *attempts/3) }) })
	}
	every(*questions, func(i int) {
		shared.Lock()
		name := "c0." + origin
		if len(recent) > 0 {
			name = recent[random.Intn(len(recent))]
		}
		shared.Unlock()
		switch i % 10 {
		case 0:
			question(origin, tSOA)
		case 1:
			question([]string{"_seal." + origin, origin}[i/10%2], []int{tTXT, tDNSKEY}[i/10%2])
		case 2, 3:
			question(fmt.Sprintf("nx%d.%s", i, origin), tNS)
		case 4, 5:
			question(fmt.Sprintf("d%d.%s", pick(*base), origin), tNS)
		case 6:
			question(fmt.Sprintf("c%d.%s", pick(600), origin), tNS)
		case 7:
			question(name, tDS)
		default:
			question(name, tNS)
		}
	})
	every(*snapshots, func(i int) {
		if server := []int{0, 1 + pick(7), 0, secondary}[i%4]; server == 0 || addresses[server] != "" {
			spawn(func() { snapshot(server, false) })
		}
	})

	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGINT, syscall.SIGTERM)
	select {
	case <-stop:
	case <-time.After(20 * time.Minute):
	}
	ended.Store(true)
	time.AfterFunc(40*time.Second, func() { givenUp.Store(true) })
	working.Wait()
	time.Sleep(3600 * time.Millisecond)
	for server := 0; server <= secondary && *snapshots > 0; server++ {
		if server := server; server <= 7 || server == secondary && *follower != "" {
			spawn(func() { snapshot(server, true) })
		}
	}
	working.Wait()
	for _, f := range updates {
		f.Lock()
		u := f.Update
		f.Unlock()
		lines <- Line{U: &u}
	}
	lines <- Line{}
	<-written
}
