package netfault

import (
	"container/heap"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/spare"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/alarm"
)

// maxHeld bounds the packets being delayed for one socket. More are dropped,
// as by a router whose queue is full.
const maxHeld = 1 << 18

// A writer stands between a Loop and its socket.
type writer struct {
	network *Network
	socket  transport.PacketWriter

	passing atomic.Bool // passed is in use
	passed  []transport.Packet

	// Only the alarm's goroutine uses these.
	due   []*heldPacket
	batch []transport.Packet

	mu     sync.Mutex
	held   heldPackets
	alarm  *alarm.Alarm // made for the first delayed packet
	serial uint64
	closed bool
}

func (w *writer) WritePackets(packets []transport.Packet) {
	batch := &w.passed
	if w.passing.Swap(true) {
		batch = batches.Get().(*[]transport.Packet)
		defer batches.Put(batch)
	} else {
		defer w.passing.Store(false)
	}
	*batch = w.applyFaults((*batch)[:0], packets)
	w.socket.WritePackets(*batch) // outside the lock, since a real socket lets threads send side by side
}

var batches = sync.Pool{New: func() any { return new([]transport.Packet) }}

// applyFaults appends the packets that are to be sent at once.
func (w *writer) applyFaults(batch, packets []transport.Packet) []transport.Packet {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	var delays [2]time.Duration
	for _, p := range packets {
		for _, delay := range w.network.fate(p, now, delays[:0]) {
			if delay == 0 {
				batch = append(batch, p)
			} else {
				w.hold(p, now.Add(delay))
			}
		}
	}
	return batch
}

func (w *writer) hold(p transport.Packet, until time.Time) {
	if w.closed || len(w.held) == maxHeld {
		return
	}
	if w.alarm == nil {
		var err error
		if w.alarm, err = alarm.New(w.release); err != nil {
			// Going on without delays would falsify the run.
			panic(fmt.Errorf("netfault: cannot delay packets: %w", err))
		}
	}
	w.serial++
	held := heldPool.Get().(*heldPacket)
	*held = heldPacket{transport.Packet{Addr: p.Addr, Data: append(held.Data[:0], p.Data...)}, until, w.serial}
	heap.Push(&w.held, held)
	if w.held[0].serial == w.serial {
		w.alarm.Set(time.Until(until))
	}
}

// release sends the packets whose delay is over.
func (w *writer) release() {
	// The lock is not held while they are written. A network does not stall a sender
	// while it delivers earlier packets.
	for w.takeDue() {
		w.batch = w.batch[:0]
		for _, p := range w.due {
			w.batch = append(w.batch, p.Packet)
		}
		w.socket.WritePackets(w.batch)
		for _, p := range w.due {
			heldPool.Put(p)
		}
	}
}

// takeDue moves the packets whose delay is over to w.due. If there are none it sets the alarm for the
// next, and reports false.
func (w *writer) takeDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return false
	}
	w.due = w.due[:0]
	for now := time.Now(); len(w.held) > 0 && !w.held[0].until.After(now); {
		w.due = append(w.due, heap.Pop(&w.held).(*heldPacket))
	}
	if len(w.due) == 0 && len(w.held) > 0 {
		w.alarm.Set(time.Until(w.held[0].until))
	}
	return len(w.due) > 0
}

// Close loses the packets that are still held.
func (w *writer) Close() error {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	var err error
	if w.alarm != nil {
		err = w.alarm.Close()
	}
	return errors.Join(err, w.socket.Close())
}

type heldPacket struct {
	transport.Packet
	until  time.Time
	serial uint64 // keeps packets with equal delays in order
}

// heldPool keeps delayed packets from becoming garbage, which the process under test would have to collect.
var heldPool = sync.Pool{New: func() any {
	return &heldPacket{Packet: transport.Packet{Data: make([]byte, 0, transport.MaxPacket)}}
}}

// heldPackets is a heap, earliest first.
type heldPackets []*heldPacket

func (h heldPackets) Len() int      { return len(h) }
func (h heldPackets) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *heldPackets) Push(x any)   { *h = append(*h, x.(*heldPacket)) }

func (h heldPackets) Less(i, j int) bool {
	if h[i].until.Equal(h[j].until) {
		return h[i].serial < h[j].serial
	}
	return h[i].until.Before(h[j].until)
}

func (h *heldPackets) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return p
}

// ListHot implements [spare.HotLister].
func (w *writer) ListHot(s *spare.HotSet) {
	n := w.network
	n.mu.Lock()
	defer n.mu.Unlock()
	spare.Hot(s, w)
	if !w.passing.Swap(true) {
		spare.HotFirst(s, w.passed, 2)
		w.passing.Store(false)
	}
	spare.HotFields(s, n, &n.links)
	n.links.ListHot(s)
	if n.links.Len() <= spare.Few {
		for _, link := range n.links.All() {
			spare.Hot(s, link)
		}
	}
}
