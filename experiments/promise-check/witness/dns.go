package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	tA, tNS, tSOA, tTXT, tOPT, tDS, tRRSIG, tDNSKEY, tNSEC3, tAXFR = 1, 2, 6, 16, 41, 43, 46, 48, 50, 252
	origin                                                         = "quill."
)

var (
	be      = binary.BigEndian
	le      = binary.LittleEndian
	zoneKey ed25519.PublicKey
	keyTag  uint16
)

func join(parts ...[]byte) []byte { return bytes.Join(parts, nil) }
func u16(n int) []byte            { return be.AppendUint16(nil, uint16(n)) }
func u32(n int) []byte            { return be.AppendUint32(nil, uint32(n)) }

func wireName(name string) (out []byte) {
	for _, label := range strings.Split(name, ".") {
		if label != "" {
			out = append(append(out, byte(len(label))), label...)
		}
	}
	return append(out, 0)
}

func makeRR(name string, typ, class, ttl int, data []byte) []byte {
	return join(wireName(name), u16(typ), u16(class), u32(ttl), u16(len(data)), data)
}

func nameHash(name string) uint64 { sum := sha1.Sum(wireName(name)); return be.Uint64(sum[:]) }

func covers(owner, next, hash uint64) bool {
	if owner < next {
		return owner < hash && hash < next
	}
	return owner < hash || hash < next
}

type rr struct {
	name                string
	typ, class, section int
	ttl                 uint32
	data                []byte // without compression
}

type message struct {
	id, flags, rcode, ede int
	rrs                   []rr
	options               map[int][]byte
}

func readName(m []byte, at int) (name string, next int) {
	for hops := 0; hops < 200; hops++ {
		n := int(m[at])
		if n >= 0xc0 {
			if next == 0 {
				next = at + 2
			}
			at = int(be.Uint16(m[at:]) & 0x3fff)
		} else if n == 0 {
			if next == 0 {
				next = at + 1
			}
			return strings.ToLower(name), next
		} else {
			name, at = name+string(m[at+1:at+1+n])+".", at+1+n
		}
	}
	panic("a loop of pointers")
}

// parse returns nil for a malformed message.
func parse(m []byte) (out *message) {
	defer func() {
		if recover() != nil {
			out = nil
		}
	}()
	m = m[:len(m):len(m)]
	out = &message{id: int(be.Uint16(m)), flags: int(be.Uint16(m[2:])), rcode: int(m[3] & 15)}
	at := 12
	for i := 0; i < int(be.Uint16(m[4:])); i++ {
		_, at = readName(m, at)
		at += 4
	}
	for section := 0; section < 3; section++ {
		for i := 0; i < int(be.Uint16(m[6+2*section:])); i++ {
			r := rr{section: section}
			r.name, at = readName(m, at)
			r.typ, r.class, r.ttl = int(be.Uint16(m[at:])), int(be.Uint16(m[at+2:])), be.Uint32(m[at+4:])
			end := at + 10 + int(be.Uint16(m[at+8:]))
			r.data = m[at+10 : end]
			switch r.typ {
			case tNS:
				host, _ := readName(m, at+10)
				r.data = wireName(host)
			case tSOA:
				first, next := readName(m, at+10)
				second, next := readName(m, next)
				r.data = join(wireName(first), wireName(second), m[next:end])
			case tOPT:
				out.options = map[int][]byte{}
				for d := r.data; len(d) > 0; d = d[4+be.Uint16(d[2:]):] {
					out.options[int(be.Uint16(d))] = d[4 : 4+be.Uint16(d[2:])]
				}
				if e := out.options[15]; e != nil {
					out.ede = int(be.Uint16(e))
				}
			}
			if at = end; r.typ != tOPT {
				out.rrs = append(out.rrs, r)
			}
		}
	}
	return
}

var verified sync.Map

func verify(key ed25519.PublicKey, signed, signature []byte) bool {
	id := sha256.Sum256(join(key, signature, signed))
	if _, known := verified.Load(id); known {
		return true
	}
	good := ed25519.Verify(key, signed, signature)
	if good {
		verified.Store(id, nil)
	}
	return good
}

// validate says why these records are bogus now. Only NS records and glue of delegations may be unsigned.
func validate(rrs []rr) (bad string) {
	defer func() {
		if recover() != nil {
			bad = "a malformed signature"
		}
	}()
	type key struct {
		name string
		typ  int
	}
	sets, signatures := map[key][][]byte{}, map[key][]byte{}
	for _, r := range rrs {
		if r.typ == tRRSIG {
			signatures[key{r.name, int(be.Uint16(r.data))}] = r.data
		} else if r.typ != tA && (r.typ != tNS || r.name == origin) {
			sets[key{r.name, r.typ}] = append(sets[key{r.name, r.typ}], r.data)
		}
	}
	now := uint32(time.Now().Unix())
	for k, set := range sets {
		s := signatures[k]
		if s == nil {
			return fmt.Sprintf("no RRSIG for %v", k)
		}
		if now > be.Uint32(s[8:]) || now < be.Uint32(s[12:]) {
			return fmt.Sprintf("the RRSIG for %v is outside its time", k)
		}
		sort.Slice(set, func(a, b int) bool { return bytes.Compare(set[a], set[b]) < 0 })
		signed := join(s[:len(s)-64])
		for i, data := range set {
			if i == 0 || !bytes.Equal(data, set[i-1]) {
				signed = append(signed, makeRR(k.name, k.typ, 1, int(be.Uint32(s[4:])), data)...)
			}
		}
		if !verify(zoneKey, signed, s[len(s)-64:]) {
			return fmt.Sprintf("the RRSIG for %v does not verify", k)
		}
		if k.typ == tDNSKEY && (len(set) != 1 || !bytes.Equal(set[0][4:], zoneKey)) {
			return "another DNSKEY"
		}
	}
	return ""
}

// hasDS is false for one name in four, whose referrals then hold an NSEC3 record.
func hasDS(name string) bool { return nameHash(name)%4 != 0 }

// recordsOf gives a delegation's NS, glue and DS. Each holds the version.
func recordsOf(name string, version int) [][]byte {
	out := [][]byte{
		makeRR(name, tNS, 1, 60, wireName(fmt.Sprintf("v%d.example.", version))),
		makeRR(name, tNS, 1, 60, wireName("ns."+name)),
		makeRR("ns."+name, tA, 1, 60, u32(10<<24|version)),
	}
	if hasDS(name) {
		out = append(out, makeRR(name, tDS, 1, 60, join(u16(1), []byte{13, 2}, u32(version), make([]byte, 28))))
	}
	return out
}

// valuesIn reads the versions from records, and says if the records of one name differ.
func valuesIn(rrs []rr) (values map[string]int, bad string) {
	values = map[string]int{}
	for _, r := range rrs {
		name, version := r.name, 0
		switch {
		case name == origin || name[0] == 'd' || name[0] == 'z' || strings.HasPrefix(name, "ns.d"):
			continue
		case r.typ == tNS && !bytes.Equal(r.data, wireName("ns."+name)):
			version, _ = strconv.Atoi(string(r.data[2 : 1+r.data[0]]))
		case r.typ == tDS:
			version = int(be.Uint32(r.data[4:]))
		case r.typ == tA:
			name, version = strings.TrimPrefix(name, "ns."), int(be.Uint32(r.data)&0xffffff)
		default:
			continue
		}
		if other, seen := values[name]; seen && other != version {
			bad = fmt.Sprintf("%s mixes versions %d and %d", name, other, version)
		}
		values[name] = version
	}
	return
}

func serialOf(soa rr) uint32 { return be.Uint32(soa.data[len(soa.data)-20:]) }

func spanOf(r rr) (uint64, uint64) {
	owner, _ := base32.HexEncoding.DecodeString(strings.ToUpper(r.name[:32]))
	return be.Uint64(owner), be.Uint64(r.data[6:])
}

// read fills in what a reply says.
func (a *Answer) read(m *message) {
	defer func() {
		if recover() != nil {
			a.Bad = "malformed"
		}
	}()
	a.Rcode, a.EDE = m.rcode, m.ede
	if m.rcode != 0 && m.rcode != 3 {
		return
	}
	signed := !a.NoEDNS && !a.NoDO
	complain := func(why string) {
		if a.Bad == "" {
			a.Bad = why
		}
	}
	if signed {
		complain(validate(m.rrs))
	}
	values, bad := valuesIn(m.rrs)
	complain(bad)
	count, hash, denied, matched, starDenied, apex := map[int]int{}, nameHash(a.Name), false, false, false, false
	for _, r := range m.rrs {
		count[r.typ]++
		switch {
		case r.typ == tSOA && r.section == 0:
			a.Serial = serialOf(r)
		case r.typ == tSOA:
			a.Trailer = serialOf(r)
		case r.typ == tTXT:
			var serial uint32
			fmt.Sscanf(string(r.data[bytes.Index(r.data, []byte("serial=")):]), "serial=%d", &serial)
			a.Serial = serial
		case r.typ == tNSEC3:
			owner, next := spanOf(r)
			a.Spans = append(a.Spans, owner, next)
			denied, matched = denied || covers(owner, next, hash), matched || owner == hash
			starDenied, apex = starDenied || covers(owner, next, nameHash("*."+origin)), apex || owner == nameHash(origin)
		}
	}
	if v := m.options[19]; len(v) == 6 {
		if a.Serial != 0 && a.Serial != be.Uint32(v[2:]) {
			complain("ZONEVERSION differs from the answer's serial")
		}
		a.Serial = be.Uint32(v[2:])
	}
	version, shown := values[a.Name]
	switch {
	case a.Type != tNS && a.Type != tDS:
		if count[a.Type] == 0 {
			complain("the apex or the seal is denied")
		}
	case m.rcode == 3:
		if a.Value = absent; signed && !(denied && starDenied && apex) {
			complain("NXDOMAIN is not proven")
		}
		if a.Name[0] == 'd' {
			complain("an imported name is denied")
		}
	case a.Name[0] == 'd':
	case a.Type == tDS && !shown:
		if hasDS(a.Name) || !matched && signed {
			complain("a DS is denied wrongly")
		}
	case !shown || a.Type == tNS && (count[tNS] != 2 || count[tA] != 1):
		complain("the referral is not whole")
	default:
		if a.Value = version; a.Type == tNS && signed && (hasDS(a.Name) && count[tDS] != 1 || !hasDS(a.Name) && !matched) {
			complain("the referral has neither its DS nor a denial of it")
		}
	}
}

// checkAck verifies option 65302 as docs/receipts.md says, and returns the roster's digest.
func checkAck(site int, update [32]byte, rcode, ede int, option []byte) (roster string, bad string) {
	defer func() {
		if recover() != nil {
			roster, bad = "", "malformed"
		}
	}()
	node := derive("septet 1 finding", join(zoneKey, update[:], []byte{byte(rcode)}, le.AppendUint16(nil, uint16(ede))))
	rest := option[68:]
	for i := 0; i < int(le.Uint32(option[64:])); i, rest = i+1, rest[32:] {
		low, high := node[:], rest[:32]
		if bytes.Compare(low, high) > 0 {
			low, high = high, low
		}
		node = keyed("septet 1 two trees of findings..", join(low, high))
	}
	var pending []string
	if rest[84] == 2 { // The zone has changed since the serial's last tick.
		pending = []string{fmt.Sprint("pending=", le.Uint32(rest[93:])), fmt.Sprint("since=", le.Uint64(rest[97:]))}
		rest = join(rest[:93], rest[105:])
	}
	seal, keys := rest[:157], rest[157:]
	var text []byte
	for _, s := range append([]string{"septet=1", fmt.Sprint("height=", le.Uint64(seal)), fmt.Sprint("serial=", le.Uint32(seal[8:])),
		fmt.Sprint("time_ms=", le.Uint64(seal[12:])), fmt.Sprintf("roster=%x", seal[20:52]), fmt.Sprintf("root=%x", seal[52:84]), "whole=true"}, pending...) {
		text = append(append(text, byte(len(s))), s...)
	}
	covered := join(u16(tTXT), []byte{15, 2}, u32(0), u32(int(le.Uint32(seal[89:]))), u32(int(le.Uint32(seal[85:]))),
		u16(int(keyTag)), wireName(origin), makeRR("_seal."+origin, tTXT, 1, 0, text))
	signed, digest := derive("septet 1 acknowledgment", join([]byte{byte(site)}, node[:])), derive("septet 1 roster", keys)
	switch {
	case !verify(zoneKey, covered, seal[93:]):
		return "", "the seal does not verify"
	case !bytes.Equal(digest[:], seal[20:52]):
		return "", "the seal does not cover the roster"
	case !verify(keys[4+32*(site-1):4+32*site], signed[:], option[:64]):
		return "", "not by the site's key in that roster"
	case time.Now().UnixMilli()-int64(le.Uint64(seal[12:])) > 30_000:
		return "", "old seal"
	}
	return string(digest[:]), ""
}
