package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"sort"
	"strconv"
	"strings"
)

const never = math.MaxInt64 / 2

// Fault is one line of faults.jsonl.
type Fault struct {
	What     string
	Sites    []int // They count among the two faults. A guard that is down is listed as 8 or 9.
	Silent   bool  // They need not answer.
	Cut      bool  // They certainly reach no site outside Sites.
	From, To int64
	NewDisk  bool  // They come back at To with an old or empty disk.
	Settle   int64 // For so long after To, the sites are not yet counted as correct.
}

type verdict struct {
	Tested, Broken int
	Examples       []string `json:",omitempty"`
	Seconds        []int64  `json:",omitempty"` // those of the run in which it was broken
}

// rising answers: what is the greatest value that was noted before some time?
type rising struct{ points [][2]int64 }

func (r *rising) note(at int64, value int64) { r.points = append(r.points, [2]int64{at, value}) }

func (r *rising) close() {
	sort.Slice(r.points, func(a, b int) bool { return r.points[a][0] < r.points[b][0] })
	for i := 1; i < len(r.points); i++ {
		r.points[i][1] = max(r.points[i][1], r.points[i-1][1])
	}
}

func (r *rising) before(at int64) int64 {
	if i := sort.Search(len(r.points), func(i int) bool { return r.points[i][0] >= at }); i > 0 {
		return r.points[i-1][1]
	}
	return 0
}

// story is all that happened to one name. Its versions take effect in the order of their numbers.
type story struct {
	name               string
	versions           map[int]*Update
	all, deletions     []*Update
	saved, acked, seen rising
	ackedBy            [8]rising
}

// place gives the newest version that an answer received at this time can reflect, if there is any.
func (s *story) place(value int, got int64) (newest, oldest int64, ok bool) {
	if value != absent {
		u := s.versions[value]
		return int64(value), int64(value), u != nil && !u.Delete && u.Sent < got && (u.Rcode == 0 || u.Rcode == 2)
	}
	for _, u := range s.deletions {
		if u.Sent < got && (u.Rcode == 0 || u.Rcode == 2) {
			newest = max(newest, int64(u.Version))
		}
	}
	return newest, 0, true
}

func has(f Fault, site int) bool {
	for _, s := range f.Sites {
		if s == site {
			return true
		}
	}
	return false
}

func judge(arguments []string) {
	flags := flag.NewFlagSet("judge", flag.ExitOnError)
	dir, hostileList := flags.String("dir", ".", "the folder with history.jsonl and faults.jsonl"), flags.String("hostile", "", "hostile sites, as 6,7")
	queryWait := flags.Int64("query-wait-ms", 500, "the longest wait that SECURITY.md gives for this cluster's delays")
	base, historyFile := flags.Int("base", 0, "imported delegations"), flags.String("history", "history.jsonl", "the record")
	validity := flags.Int64("validity", 900, "as for `record`")
	flags.Parse(arguments)
	hostile := map[int]bool{}
	for _, word := range strings.Split(*hostileList, ",") {
		if site, err := strconv.Atoi(word); err == nil {
			hostile[site] = true
		}
	}
	var updates []*Update
	var answers []*Answer
	var snapshots []*Snapshot
	var faults []Fault
	var lags [][]int64
	for d := json.NewDecoder(bufio.NewReaderSize(must(os.Open(*dir+"/"+*historyFile)), 1<<20)); d.More(); {
		var l Line
		switch must(0, d.Decode(&l)); {
		case l.U != nil:
			updates = append(updates, l.U)
		case l.A != nil:
			answers = append(answers, l.A)
		case l.S != nil:
			snapshots = append(snapshots, l.S)
		default:
			lags = append(lags, l.Lag)
		}
	}
	for d := json.NewDecoder(must(os.Open(*dir + "/faults.jsonl"))); d.More(); {
		faults = append(faults, Fault{})
		must(0, d.Decode(&faults[len(faults)-1]))
	}
	sort.SliceStable(faults, func(a, b int) bool { return faults[a].From < faults[b].From })
	sort.SliceStable(answers, func(a, b int) bool { return answers[a].Sent < answers[b].Sent })
	start := updates[0].Sent
	at := func(t int64) string { return fmt.Sprintf("%.3f", float64(t-start)/1e6) }
	verdicts := map[string]*verdict{}
	expect := func(check string, when int64, good bool, tell func() string) {
		v := verdicts[check]
		if v == nil {
			v = new(verdict)
			verdicts[check] = v
		}
		if v.Tested++; !good {
			second := (when - start) / 1e6
			isNew := len(v.Seconds) == 0 || v.Seconds[len(v.Seconds)-1] != second
			if v.Broken++; isNew && len(v.Seconds) < 60 {
				v.Seconds = append(v.Seconds, second)
			}
			if len(v.Examples) < 2 || isNew && len(v.Examples) < 6 {
				v.Examples = append(v.Examples, tell())
			}
		}
	}
	// faulty counts the sites that are faulty at some time in this stretch.
	faulty := func(from, to int64, settling bool) (count int, any bool) {
		var mask uint
		for _, f := range faults {
			if end := f.To + map[bool]int64{true: max(f.Settle, 5e6), false: f.Settle}[settling]; f.From <= to && from < end {
				for _, site := range f.Sites {
					mask |= 1 << site
				}
				any = true
			}
		}
		for site := 1; site <= 7; site++ {
			if hostile[site] || mask>>site&1 == 1 {
				count++
			}
		}
		return
	}
	isUp := func(server int, from, to int64) bool {
		for _, f := range faults {
			if f.Silent && has(f, server) && f.From <= to && from < f.To+max(f.Settle, 5e6) {
				return false
			}
		}
		return true
	}
	// runs: the site has been running for two seconds, whether or not it counts as correct yet.
	runs := func(site int, from, to int64) bool {
		for _, f := range faults {
			if f.Silent && has(f, site) && f.From <= to && from < f.To+2e6 {
				return false
			}
		}
		return true
	}
	// stranded: for over a second, the site has certainly not reached five sites.
	stranded := func(site int, from, to int64) bool {
		gone := map[int]bool{}
		for _, f := range faults {
			for other := 1; other <= 7 && f.Cut && f.From+1.2e6+*queryWait*1000 <= from && to <= f.To; other++ {
				if has(f, other) != has(f, site) {
					gone[other] = true
				}
			}
		}
		return len(gone) > 2
	}

	// mayRefuse: the site has a full disk or a cut link within the bound, or is cut off with at most one other.
	mayRefuse := func(site int, from, to int64) bool {
		count, _ := faulty(from, to, false)
		for _, f := range faults {
			isKind := strings.HasPrefix(f.What, "cut") || f.What == "full disk"
			if isKind && has(f, site) && f.From <= to && from < f.To+max(f.Settle, 5e6) && (count <= 2 || f.Cut && len(f.Sites) <= 2) {
				return true
			}
		}
		return false
	}

	// company counts the honest sites that this one certainly reaches throughout, itself included.
	company := func(site int, from, to int64) (count int) {
		for other := 1; other <= 7; other++ {
			isNear := !hostile[other] && runs(other, from, to)
			for _, f := range faults {
				if strings.HasPrefix(f.What, "cut") && f.From <= to && from < f.To+2e6 && other != site {
					isNear = isNear && has(f, other) == has(f, site) && (f.Cut || !has(f, site))
				}
			}
			if isNear {
				count++
			}
		}
		return
	}
	// alone: for over a second, the site has certainly heard at most one other.
	alone := func(site int, from, to int64) bool {
		gone := map[int]bool{}
		for _, f := range faults {
			for other := 1; other <= 7 && f.Cut && f.From+1.2e6+*queryWait*1000 <= from && to <= f.To; other++ {
				if has(f, other) != has(f, site) {
					gone[other] = true
				}
			}
		}
		return len(gone) >= 5
	}
	// steady: no fault has begun or ended in this stretch, or in the two seconds before it.
	steady := func(from, to int64) bool {
		for _, f := range faults {
			if f.From <= to && from < f.From+2e6 || f.To <= to && from < f.To+2e6 {
				return false
			}
		}
		return true
	}

	// Updates.
	stories := map[string]*story{}
	storyOf := func(name string) *story {
		if stories[name] == nil {
			stories[name] = &story{name: name, versions: map[int]*Update{}}
		}
		return stories[name]
	}
	latencies, winners := map[string][]int64{}, map[string]int{}
	for _, u := range updates {
		tell := func() string {
			text := fmt.Sprintf("%s %s %s v%d: sent %s, code %d after %.3f s;", u.Kind, u.Path, u.Name, u.Version, at(u.Sent), u.Rcode, float64(max(u.Decided-u.Sent, -1e6))/1e6)
			for _, a := range u.Acks[:min(len(u.Acks), 12)] {
				text += fmt.Sprintf(" [%d at %s: %d/%d%s %s]", a.Site, at(a.At), a.Rcode, a.EDE, map[bool]string{true: " signed"}[a.Signed], strings.TrimSpace(a.Bad))
			}
			return text
		}
		// "Expired" is true once the signature's time is over, and is then no verdict (docs/updates.md).
		expiry := u.Sent + (*validity-1)*1e6
		isExpired := false
		for _, a := range u.Acks {
			isExpired = isExpired || a.At <= u.Decided && a.At >= expiry && a.Rcode == 9 && a.EDE == 7
		}
		if u.Rcode == 9 && isExpired {
			u.Rcode = 2
		}
		acked, code := int64(never), -1
		if u.Rcode != 2 {
			code = u.Rcode
		}
		for _, a := range u.Acks {
			if hostile[a.Site] || a.Rcode == 2 || a.Rcode == 9 && a.EDE == 7 && a.At >= expiry {
				continue
			}
			if code < 0 {
				code = a.Rcode
			}
			expect("safe: no honest site contradicts a verdict", u.Sent, a.Rcode == code, tell)
			if u.Path == "signed" && a.Bad != "old seal" {
				expect("safe: an honest site's signature on a verdict verifies", u.Sent, a.Bad == "", tell)
				expect("other: a verdict is signed when that was asked for", u.Sent, a.Signed || a.Bad != "", tell)
			}
			if a.Rcode == 0 {
				acked = min(acked, a.At)
			}
		}
		allowed := map[string][]int{"poison": {8}, "theft": {5}, "attempt": {0, 6}}[u.Kind]
		if u.Rcode != 2 {
			good := u.Rcode == 0 && allowed == nil
			for _, c := range allowed {
				good = good || c == u.Rcode
			}
			expect("safe: the verdict is right ("+u.Path+")", u.Sent, good, tell)
		}
		if u.Path != "guard-key" && u.Path != "cli" {
			expect("safe: each update gets an outcome in the end", u.Sent, u.Decided != 0, tell)
		}
		if u.Kind == "attempt" && acked != never {
			winners[u.Name]++
			expect("safe: a race has one winner", u.Sent, winners[u.Name] == 1, tell)
		}
		for _, name := range []string{u.Name, "t" + u.Name}[:map[bool]int{true: 2, false: 1}[u.Twin]] {
			s := storyOf(name)
			s.all = append(s.all, u)
			if s.versions[u.Version] = u; u.Delete {
				s.deletions = append(s.deletions, u)
			}
			for _, a := range u.Acks {
				if a.Rcode == 0 {
					s.ackedBy[a.Site].note(a.At, int64(u.Version))
				}
			}
			if s.acked.note(acked, int64(u.Version)); u.Rcode == 0 && u.Path != "one-site" {
				s.saved.note(u.Decided, int64(u.Version))
			}
		}
		took := u.Decided - u.Sent
		if u.Decided == 0 {
			took = 999e6
		}
		class := u.Path
		if u.Kind == "attempt" {
			class = "attempt in a race"
		}
		settled, _ := faulty(u.Sent, u.Sent+2e6, true)
		reachable, _ := faulty(u.Sent, u.Sent+2e6, false)
		if u.Path == "one-site" || u.Path[0] == 'g' && !isUp(freshGuard, u.Sent, u.Sent+2e6) {
			continue
		} else if settled <= 2 {
			latencies[class] = append(latencies[class], took)
			expect("time: an outcome in 2 s ("+class+")", u.Sent, took <= 2e6, tell)
		} else if reachable <= 2 {
			latencies["just healed"] = append(latencies["just healed"], took)
			expect("time: an outcome in 2 s, if sent in the 5 s after five sites are in reach again", u.Sent, took <= 2e6, tell)
		}
	}
	var byHash []uint64
	hashed := map[uint64]*story{}
	for name, s := range stories {
		s.saved.close()
		s.acked.close()
		for site := range s.ackedBy {
			s.ackedBy[site].close()
		}
		byHash, hashed[nameHash(name)] = append(byHash, nameHash(name)), s
	}
	sort.Slice(byHash, func(a, b int) bool { return byHash[a] < byHash[b] })

	// isInDoubt: in an outage, an update that was under way when it began can change the answer.
	doubts := newDoubts(updates, faults, stories, *base)
	isInDoubt := func(a *Answer) bool {
		began, stalled := a.Sent, a.Got
		for i := len(faults) - 1; i >= 0; i-- {
			if f := faults[i]; f.From < began {
				if count, _ := faulty(began-1e6, began-1e6, true); count > 2 || f.From > began-1e6 {
					began = f.From
				}
			}
		}
		for _, f := range faults {
			since, everywhere := f.From+1.2e6+*queryWait*1000, true
			for site := 1; site <= 7; site++ {
				everywhere = everywhere && stranded(site, since, a.Got)
			}
			if everywhere {
				stalled = min(stalled, since)
			}
		}
		return doubts.touch(a, began, stalled)
	}

	// Answers.
	valid := func(a *Answer) bool { return a.Got != 0 && a.Bad == "" && (a.Rcode == 0 || a.Rcode == 3) }
	var serials, trailers rising
	var passed [11]rising
	answered := map[[2]int]bool{} // by round and server
	for _, a := range answers {
		if !valid(a) || hostile[a.Server] {
			continue
		}
		answered[[2]int{a.Round, a.Server}] = true
		passed[a.Server].note(a.Got, int64(max(a.Serial, a.Trailer)))
		if a.EDE != 3 && a.Server <= 7 {
			serials.note(a.Got, int64(a.Serial))
			trailers.note(a.Got, int64(max(a.Serial, a.Trailer)))
			if s := stories[a.Name]; s != nil && a.Value > 0 {
				s.seen.note(a.Got, int64(a.Value))
			}
		}
	}
	serials.close()
	trailers.close()
	for i := range passed {
		passed[i].close()
	}
	for _, s := range stories {
		s.seen.close()
	}
	type fact struct {
		serial uint32
		name   string
	}
	facts := map[fact]int{}
	kinds := []string{1: "site", "site", "site", "site", "site", "site", "site", "fresh guard", "nearest guard", "secondary"}
	waits := map[string]int64{}
	for _, a := range answers {
		kind := kinds[a.Server]
		tell := func() string {
			return fmt.Sprintf("%s %d, %s type %d (tcp %v, no edns %v, no do %v): asked %s, after %.3f s code %d/%d value %d serial %d/%d %s",
				kind, a.Server, a.Name, a.Type, a.TCP, a.NoEDNS, a.NoDO, at(a.Sent), float64(max(a.Got-a.Sent, -1e6))/1e6, a.Rcode, a.EDE, a.Value, a.Serial, a.Trailer, a.Bad)
		}
		s := stories[a.Name]
		if hostile[a.Server] {
			if valid(a) && !a.NoEDNS && !a.NoDO && a.Type == tDS && s != nil && a.Value != unsaid {
				newest, _, ok := s.place(a.Value, a.Got)
				expect("safe: what validates from a hostile site was committed", a.Sent, ok, tell)
				expect("beyond DNSSEC: what validates from a hostile site includes every saved update", a.Sent, newest >= s.saved.before(a.Sent), tell)
			} else if a.Got != 0 && a.Type == tNS && !a.NoEDNS && !a.NoDO && a.Rcode == 0 && s != nil {
				_, _, ok := s.place(a.Value, a.Got)
				forged := a.Bad == "" && !ok || a.Bad != "" && !strings.Contains(a.Bad, "RRSIG") && a.Bad != "malformed"
				expect("beyond DNSSEC: a referral whose signatures validate is not forged", a.Sent, !forged, tell)
			}
			continue
		}
		limit := *queryWait*1000 + 100e3
		if a.Server > 7 {
			limit = max(limit, 2e6)
		}
		end := max(a.Got, a.Sent+limit)
		count, any := faulty(a.Sent, end, true)
		if a.Server != secondary && isUp(a.Server, a.Sent, end) {
			expect("time: no query is lost ("+kind+")", a.Sent, a.Got != 0, tell)
			if a.Got != 0 {
				waits[kind] = max(waits[kind], a.Got-a.Sent)
				expect("time: no query waits too long ("+kind+")", a.Sent, a.Got-a.Sent <= limit, tell)
				up, isServed, largest := 0, false, 0
				for site := 1; site <= 7; site++ {
					if isUp(site, a.Sent, end) {
						up++
					}
					if a.Server > 7 && count > 2 {
						largest = max(largest, company(site, a.Sent, end))
					}
					isServed = isServed || answered[[2]int{a.Round, site}] && runs(site, a.Sent, max(a.Got, a.Sent+100e3))
				}
				if a.Server <= 7 && mayRefuse(a.Server, a.Sent, end) {
					expect("chosen: a site that cannot vouch, and knows of no outage, still serves", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				} else if a.Server <= 7 && count > 2 && company(a.Server, a.Sent, end) < 3 {
					expect("chosen: one or two sites that hear nobody else still serve", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				} else if a.Server > 7 && count > 2 && largest < 3 {
					if up > 0 || isServed {
						expect("chosen: a guard serves while no three sites are in reach of each other", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
					}
				} else if count > 2 && isInDoubt(a) {
					expect("chosen: in an outage, what a block on its way may change is served ("+kind+")", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				} else if a.Server <= 7 && count > 2 {
					when := map[bool]string{true: "in an outage", false: "within 2 s of a change in an outage"}[steady(a.Sent, end)]
					expect("rule 4: three sites in reach of each other serve, "+when+map[bool]string{true: ", without EDNS"}[a.NoEDNS], a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				} else if count > 2 {
					when := map[bool]string{true: "in an outage", false: "within 2 s of a change in an outage"}[steady(a.Sent, end)]
					expect("rule 4: a guard serves while three sites are in reach of each other, "+when+" ("+kind+")", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				} else if !a.NoEDNS {
					expect("time: signed data is served, and no SERVFAIL ("+kind+")", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				} else {
					expect("goal: signed data is served without EDNS too", a.Sent, a.Rcode == 0 || a.Rcode == 3, tell)
				}
				self := false
				for _, f := range faults {
					self = self || (has(f, a.Server) || f.Sites == nil) && f.From <= end && a.Sent < f.To+max(f.Settle, 5e6)
				}
				if clean := a.EDE != 3 && a.Rcode != 2; !any {
					expect("time: nothing is marked in a healthy cluster ("+kind+")", a.Sent, clean, tell)
				} else if count <= 2 && !self {
					expect("other: a sound server marks nothing beside two faults ("+kind+")", a.Sent, clean, tell)
				}
			}
		}
		if a.Got != 0 && a.Server <= 7 && alone(a.Server, a.Sent, a.Got) {
			expect("rule 5: one or two sites that hear nobody else refuse", a.Sent, a.Rcode == 2, tell)
		}
		if a.Got == 0 || a.Rcode == 2 {
			continue
		}
		expect("safe: answers validate and are whole ("+kind+")", a.Sent, valid(a), tell)
		if !valid(a) {
			continue
		}
		marked := a.EDE == 3
		if a.Server <= 7 && stranded(a.Server, a.Sent, a.Got) {
			if a.NoEDNS && count > 2 {
				expect("chosen: in an outage, what cannot be marked gets SERVFAIL", a.Sent, false, tell)
			} else {
				expect("safe: a site without a quorum marks", a.Sent, marked, tell)
			}
		}
		// floor is the version that an unmarked answer of this server must include.
		floor := func(s *story) int64 {
			if a.Server == nearestGuard && len(hostile) > 0 {
				return s.saved.before(a.Sent - 5e6)
			} else if a.Server > 7 {
				return s.saved.before(a.Sent)
			}
			return s.acked.before(a.Sent)
		}
		if s == nil && a.Value > 0 {
			expect("safe: only what was sent and not refused shows", a.Sent, false, tell)
		} else if s != nil && a.Value != unsaid {
			newest, _, ok := s.place(a.Value, a.Got)
			expect("safe: only what was sent and not refused shows", a.Sent, ok, tell)
			if a.Server != secondary && !marked {
				expect("safe: an unmarked answer includes every saved update ("+kind+")", a.Sent, newest >= floor(s), tell)
				if a.Server <= 7 {
					expect("safe: an unmarked answer includes what another has shown", a.Sent, newest >= s.seen.before(a.Sent), tell)
				}
			} else if a.Server != secondary && count <= 2 && !a.NoDO {
				expect("goal: a marked answer that validates includes every saved update", a.Sent, newest >= s.saved.before(a.Sent), tell)
			}
			if a.Server <= freshGuard && count <= 2 {
				expect("rule 1: within two faults every answer includes every saved update ("+kind+")", a.Sent, newest >= s.saved.before(a.Sent), tell)
			}
			if a.Server <= 7 {
				expect("user: no site answers without an update that it has acknowledged, marked or not", a.Sent, newest >= s.ackedBy[a.Server].before(a.Sent), tell)
			}
			for _, f := range faults {
				if f.NewDisk && has(f, a.Server) && f.To < a.Sent && a.Sent < f.To+20e6 {
					expect("user: a site that is back with an old or empty disk catches up before it answers", a.Sent, newest >= s.saved.before(f.From), tell)
				}
			}
			if a.Serial != 0 {
				before, known := facts[fact{a.Serial, a.Name}]
				facts[fact{a.Serial, a.Name}] = a.Value
				expect("safe: one serial has one value for a name", a.Sent, !known || before == a.Value, tell)
			}
		}
		for i := 0; i < len(a.Spans) && a.Server != secondary; i += 2 {
			first := sort.Search(len(byHash), func(j int) bool { return byHash[j] > a.Spans[i] })
			for j := 0; j < len(byHash) && covers(a.Spans[i], a.Spans[i+1], byHash[(first+j)%len(byHash)]); j++ {
				denied := hashed[byHash[(first+j)%len(byHash)]]
				newest, _, _ := denied.place(absent, a.Got)
				tell := func() string { return tell() + " denies " + denied.name }
				if !marked {
					expect("safe: no unmarked NSEC3 record denies a saved name ("+kind+")", a.Sent, newest >= floor(denied), tell)
				} else if a.Server <= freshGuard && count <= 2 {
					expect("rule 1: within two faults no marked NSEC3 record denies a saved name ("+kind+")", a.Sent, newest >= denied.saved.before(a.Sent), tell)
				}
				if a.Server <= 7 {
					expect("rule 2: no NSEC3 record of a site denies a name that it has acknowledged", a.Sent, newest >= denied.ackedBy[a.Server].before(a.Sent), tell)
				}
			}
		}
		if a.Trailer != 0 && !marked && a.Server <= 7 {
			expect("rule 3: the serial of an unmarked denial is not below an earlier one of any site", a.Sent, int64(a.Trailer) >= trailers.before(a.Sent), tell)
		}
		if a.Serial != 0 && !marked && (a.Server <= freshGuard || a.Server == nearestGuard && len(hostile) == 0) {
			expect("safe: no unmarked serial is below an earlier one of any site ("+kind+")", a.Sent, int64(a.Serial) >= serials.before(a.Sent), tell)
		}
		if serial := max(a.Serial, a.Trailer); serial != 0 && (a.Server == freshGuard || a.Server == nearestGuard) {
			restarted := false
			for _, f := range faults {
				restarted = restarted || has(f, a.Server) && f.From < a.Got && a.Sent < f.To+10e6
			}
			if !restarted || !marked && a.Server == freshGuard && a.Serial != 0 {
				expect("safe: a guard's serials never fall ("+kind+")", a.Sent, int64(serial) >= passed[a.Server].before(a.Sent), func() string {
					return fmt.Sprint(tell(), " after ", passed[a.Server].before(a.Sent))
				})
			}
		}
	}

	// A client that takes what three sites say alike: the earliest such match, and the lowest.
	type match struct {
		round   int
		serial  uint32
		trailer bool
	}
	groups := map[match][]*Answer{}
	for _, a := range answers {
		if valid(a) && a.Server <= 7 && a.Serial+a.Trailer != 0 {
			m := match{a.Round, max(a.Serial, a.Trailer), a.Serial == 0}
			groups[m] = append(groups[m], a)
		}
	}
	var matches []match
	var matched, matchedUnmarked rising
	third := func(group []*Answer, unmarked bool) (sent, got int64) {
		sort.Slice(group, func(a, b int) bool { return group[a].Got < group[b].Got })
		sent, n := int64(never), 0
		for _, a := range group {
			if !unmarked || a.EDE != 3 {
				if sent, n = min(sent, a.Sent), n+1; n == 3 {
					return sent, a.Got
				}
			}
		}
		return 0, never
	}
	for m, group := range groups {
		_, got := third(group, false)
		matched.note(got, int64(m.serial))
		if _, got := third(group, true); !m.trailer {
			matchedUnmarked.note(got, int64(m.serial))
		}
		matches = append(matches, m)
	}
	matched.close()
	matchedUnmarked.close()
	sort.Slice(matches, func(a, b int) bool { return matches[a].round < matches[b].round })
	for _, m := range matches {
		sent, got := third(groups[m], false)
		tell := func() string {
			text := fmt.Sprintf("%s asked at %s: serial %d, after three sites had agreed on %d, from sites", groups[m][0].Name, at(sent), m.serial, matched.before(sent))
			for _, a := range groups[m] {
				text += fmt.Sprint(" ", a.Server, map[bool]string{true: "(marked)"}[a.EDE == 3])
			}
			return text
		}
		if sent, got := third(groups[m], true); got != never && !m.trailer {
			expect("safe: three unmarked matching serials never fall", sent, int64(m.serial) >= matchedUnmarked.before(sent), tell)
		}
		if count, _ := faulty(sent, got, true); got != never && count <= 2 {
			expect("goal: three matching serials never fall ("+map[bool]string{true: "SOA of a denial", false: "SOA answer, marked too"}[m.trailer]+")",
				sent, int64(m.serial) >= matched.before(sent), tell)
		}
	}

	// Whole zones.
	for _, z := range snapshots {
		kind := map[bool]string{true: "export", false: kinds[z.Server] + "'s transfer"}[z.Server == 0]
		tell := func(more ...any) func() string {
			return func() string {
				return fmt.Sprintf("%s %d from %s to %s, serial %d: %s%s%s %v", kind, z.Server, at(z.Sent), at(max(z.Got, z.Sent)), z.Serial, z.Failed, z.Bad, z.Warning, more)
			}
		}
		if hostile[z.Server] {
			continue
		}
		if count, _ := faulty(z.Sent, max(z.Got, z.Sent+2e6), true); z.Final || z.Server == 0 && count <= 2 {
			expect("other: the zone can be had ("+kind+")", z.Sent, z.Failed == "", tell())
		}
		if z.Failed != "" {
			continue
		}
		expect("safe: a whole zone validates and has all imported names ("+kind+")", z.Sent, z.Bad == "" && z.Base == *base, tell(z.Base))
		var lastSent int64
		for name, value := range z.Values {
			ok := stories[name] != nil
			if ok {
				_, _, ok = stories[name].place(value, z.Got)
			}
			if expect("safe: a whole zone has only what was sent and not refused", z.Sent, ok, tell(name, value)); ok {
				lastSent = max(lastSent, stories[name].versions[value].Sent)
			}
		}
		for name, s := range stories {
			value, present := z.Values[name]
			if !present {
				value = absent
			}
			newest, _, _ := s.place(value, z.Got)
			expect("safe: a whole zone is a prefix of the history", z.Sent, newest >= s.acked.before(lastSent), tell(name, value))
			if before, known := facts[fact{z.Serial, name}]; known {
				expect("safe: one serial has one value for a name", z.Sent, before == value, tell(name, value, before))
			}
			if name[0] == 't' {
				other, alsoPresent := z.Values[name[1:]]
				expect("safe: updates are atomic", z.Sent, present == alsoPresent && (!present || other == value), tell(name))
			}
			if z.Final {
				expect("safe: at the end every saved update is there ("+kind+")", z.Sent, newest >= s.acked.before(z.Sent), tell(name, value))
			} else if z.Server == 0 && z.Warning == "" {
				expect("safe: an export without a warning includes every saved update", z.Sent, newest >= s.saved.before(z.Sent), tell(name, value))
			}
		}
	}

	// The report.
	fmt.Printf("%d updates, %d questions, %d whole zones\n", len(updates), len(answers), len(snapshots))
	for _, f := range faults {
		resumed, slowest := int64(never), int64(0)
		for _, u := range updates {
			if u.Rcode == 0 && u.Decided > f.To {
				resumed = min(resumed, u.Decided-f.To)
			}
			if u.Sent >= f.From && u.Sent < f.To && u.Path == "signed" {
				slowest = max(slowest, u.Decided-u.Sent)
			}
		}
		fmt.Printf("  fault %7s to %7s  %s %v: slowest update %.2f s; next saved %.2f s after its end\n", at(f.From), at(f.To), f.What, f.Sites, float64(slowest)/1e6, float64(resumed)/1e6)
		var asked, refused, marked [3]int
		for _, a := range answers {
			if a.Got == 0 || a.Sent < f.From || a.Sent >= f.To+5e6 || a.Server == secondary || hostile[a.Server] {
				continue
			}
			who := 1
			if a.Server > 7 {
				who = 2
			} else if has(f, a.Server) {
				who = 0
			}
			if asked[who]++; a.Rcode == 2 {
				refused[who]++
			} else if a.EDE == 3 {
				marked[who]++
			}
		}
		fmt.Printf("        until 5 s after it, refused/marked/replies: those sites %d/%d/%d, the others %d/%d/%d, guards %d/%d/%d\n",
			refused[0], marked[0], asked[0], refused[1], marked[1], asked[1], refused[2], marked[2], asked[2])
	}
	var checks []string
	for class, all := range latencies {
		sort.Slice(all, func(a, b int) bool { return all[a] < all[b] })
		checks = append(checks, fmt.Sprintf("  updates, %s: %d, median %d ms, p99 %d ms, slowest %d ms", class, len(all), all[len(all)/2]/1e3, all[len(all)*99/100]/1e3, all[len(all)-1]/1e3))
	}
	sort.Strings(checks)
	fmt.Println(strings.Join(checks, "\n"))
	var delays []int64
	for _, a := range answers {
		if a.Got != 0 && a.Server <= 7 && !hostile[a.Server] {
			delays = append(delays, a.Got-a.Sent)
		}
	}
	sort.Slice(delays, func(a, b int) bool { return delays[a] < delays[b] })
	fmt.Printf("  answers of sites: median %d us, p99 %d us\n", delays[len(delays)/2], delays[len(delays)*99/100])
	fmt.Println("  slowest answers, in microseconds:", waits)
	worst := []int64{start, 0}
	for _, lag := range lags {
		if lag[1] > worst[1] {
			worst = lag
		}
	}
	fmt.Printf("  the recorder was held up %d times, most for %d ms at %s\n", len(lags), worst[1]/1e3, at(worst[0]))
	checks = nil
	for check := range verdicts {
		checks = append(checks, check)
	}
	sort.Strings(checks)
	broken := 0
	for _, check := range checks {
		v := verdicts[check]
		fmt.Printf("%-6s %s: %d of %d\n", map[bool]string{true: "BROKEN", false: "held"}[v.Broken > 0], check, v.Broken, v.Tested)
		if v.Broken > 0 {
			fmt.Printf("         in seconds %v\n         %s\n", v.Seconds, strings.Join(v.Examples, "\n         "))
			broken++
		}
	}
	os.WriteFile(*dir+"/"+strings.Replace(*historyFile, "history.jsonl", "verdicts.json", 1), must(json.MarshalIndent(verdicts, "", " ")), 0o644)
	os.Exit(min(broken, 1))
}
