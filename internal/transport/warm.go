package transport

import (
	"reflect"
	"strings"
	"unsafe"
)

// Warm notes the cache lines that are reachable from root, for the watcher to touch side by side when it wakes.
// It is a trial: it reads other goroutines' memory without their locks.
func (l *Loop) Warm(root any, limit int) {
	seen, lines := map[unsafe.Pointer]bool{}, []*byte{}
	queue := []reflect.Value{reflect.ValueOf(root)}
	add := func(p unsafe.Pointer, size uintptr) bool {
		if p == nil || seen[p] {
			return false
		}
		seen[p] = true
		for at := uintptr(0); at < min(size, 128); at += 64 {
			lines = append(lines, (*byte)(unsafe.Add(p, at)))
		}
		return true
	}
	var visit func(v reflect.Value)
	visit = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Pointer:
			name := v.Type().Elem().String()
			for _, skip := range []string{"config.", "pki.", "slog.", "tls.", "x509.", "failstop.", "scenario.", "embedded.row", "embedded.Tx", "transaction", "time.", "child.Setup", "peerCred"} {
				if strings.Contains(name, skip) {
					return
				}
			}
			if add(v.UnsafePointer(), v.Type().Elem().Size()) {
				queue = append(queue, v.Elem())
			}
		case reflect.Interface:
			visit(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				visit(v.Field(i))
			}
		case reflect.Map:
			if p := v.UnsafePointer(); add(p, 48) {
				add(*(*unsafe.Pointer)(unsafe.Add(p, 16)), 8)
			}
		case reflect.Slice, reflect.Array:
			if v.Kind() == reflect.Slice && v.Cap() > 0 {
				add(v.UnsafePointer(), 8)
			}
			for i := range min(v.Len(), 3) {
				visit(v.Index(i))
			}
		}
	}
	for ; len(queue) > 0 && len(lines) < limit; queue = queue[1:] {
		visit(queue[0])
	}
	println("lines", len(lines))
	l.lines = lines
}

var sink byte

func (l *Loop) touch() {
	var sum byte
	for _, p := range l.lines {
		sum += *p
	}
	sink = sum
}
