package main

import (
	"fmt"
	"sort"
)

// doubts tells which answers an outage may leave in doubt (docs/serving.md, "Outages"). All others must be given.
type doubts struct {
	updates []*Update // in the order of sending
	faults  []Fault
	links   []chainLink // every name that the NSEC3 chain can have, in its order
	stories map[string]*story
	acks    [11]rising // for each site, when the updates that it has acknowledged were sent
}

type chainLink struct {
	hash  uint64
	story *story // nil for what was imported
}

func newDoubts(updates []*Update, faults []Fault, stories map[string]*story, base int) *doubts {
	d := &doubts{updates: append([]*Update{}, updates...), faults: faults, stories: stories}
	sort.Slice(d.updates, func(a, b int) bool { return d.updates[a].Sent < d.updates[b].Sent })
	for _, u := range updates {
		for _, ack := range u.Acks {
			if ack.Rcode == 0 {
				d.acks[ack.Site].note(ack.At, u.Sent)
			}
		}
	}
	for site := range d.acks {
		d.acks[site].close()
	}
	d.links = []chainLink{{hash: nameHash(origin)}}
	for n := 0; n < base; n++ {
		d.links = append(d.links, chainLink{hash: nameHash(fmt.Sprintf("d%d.%s", n, origin))})
	}
	for name, s := range stories {
		d.links = append(d.links, chainLink{nameHash(name), s})
	}
	sort.Slice(d.links, func(a, b int) bool { return d.links[a].hash < d.links[b].hash })
	return d
}

// isUnderWay is true if a block with this update may be neither known nor ruled out at the server that is asked. The outage
// began at `began`, and what was sent after `stalled` has certainly not reached five sites.
func (d *doubts) isUnderWay(u *Update, a *Answer, began, stalled int64) bool {
	if u.Kind == "poison" || u.Kind == "theft" || u.Sent > stalled || u.Decided != 0 && u.Decided < began-1e6 {
		return false
	}
	// A site can acknowledge what is not yet signed. But it has the signatures once it has gone on for a second, unless it restarts.
	wentOn := d.acks[a.Server].before(a.Sent)
	for _, f := range d.faults {
		if f.Silent && has(f, a.Server) && f.From < a.Got && wentOn < f.To {
			wentOn = 0
		}
	}
	return u.Decided == 0 || wentOn < u.Decided+1e6
}

// touch is true if an update that is under way can change the answer: its name, one of its NSEC3 records, or the serial that it shows.
func (d *doubts) touch(a *Answer, began, stalled int64) bool {
	if a.Dated || a.Type == tSOA || a.Type == tTXT {
		for i := sort.Search(len(d.updates), func(i int) bool { return d.updates[i].Sent > stalled }) - 1; i >= 0; i-- {
			if d.isUnderWay(d.updates[i], a, began, stalled) {
				return true
			}
		}
		return false
	}
	isChanging := func(s *story) bool {
		for _, u := range s.all {
			if d.isUnderWay(u, a, began, stalled) {
				return true
			}
		}
		return false
	}
	exists := func(s *story) bool {
		newest := int(s.acked.before(min(a.Sent, stalled)))
		return newest > 0 && !s.versions[newest].Delete
	}
	// The NSEC3 record for a name changes with any name from its owner to the next one.
	isLinkChanging := func(name string) bool {
		hash := nameHash(name)
		next := sort.Search(len(d.links), func(i int) bool { return d.links[i].hash > hash })
		for _, walk := range [][2]int{{next - 1, -1}, {next, 1}} {
			for i := walk[0]; ; i += walk[1] {
				s := d.links[(i+2*len(d.links))%len(d.links)].story
				if s != nil && isChanging(s) {
					return true
				} else if s == nil || exists(s) {
					break
				}
			}
		}
		return false
	}
	s, number := d.stories[a.Name], 0
	_, notImported := fmt.Sscanf(a.Name, "d%d.", &number)
	switch {
	case a.Type == tDNSKEY:
		return false
	case s != nil && isChanging(s):
		return true
	case a.NoEDNS || a.NoDO:
		return false
	case notImported == nil:
		return number%2 == 0 && isLinkChanging(a.Name)
	case s != nil && exists(s):
		return !hasDS(a.Name) && isLinkChanging(a.Name)
	}
	return isLinkChanging(a.Name) || isLinkChanging(origin) || isLinkChanging("*."+origin)
}
