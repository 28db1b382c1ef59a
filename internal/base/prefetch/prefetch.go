// Package prefetch asks the processor to load cache lines in the background. Code that knows its next
// addresses overlaps their memory latency this way. A prefetch never faults and changes no result.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Value starts to load all of *value.
func Value[Type any](value *Type) { loadLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Prefix starts to load sizeBytes from the start of *value, which may extend into the structure that embeds it.
func Prefix[Type any](value *Type, sizeBytes uintptr) { loadLines(unsafe.Pointer(value), sizeBytes) }

// Slice starts to load the elements.
func Slice[Type any](elements []Type) {
	var element Type
	loadLines(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(element))
}

// Lines starts to load the cache lines of three addresses in fewer instructions than Value. A nil one costs a
// walk of the page table, so a caller with fewer addresses repeats one.
func Lines(first, second, third unsafe.Pointer) { loadThreeLines(first, second, third) }

// maxObjectBytes bounds the time that loading an Object takes.
const maxObjectBytes = 1536

// Object is the memory of a value whose type its user cannot name. The zero Object is empty.
type Object struct {
	address   unsafe.Pointer
	sizeBytes uintptr
}

// Locate returns what pointer refers to, or the zero Object if it is nil or of another kind.
func Locate(pointer reflect.Value) Object {
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return Object{}
	}
	return Object{address: pointer.UnsafePointer(), sizeBytes: min(pointer.Type().Elem().Size(), maxObjectBytes)}
}

// Objects starts to load each of objects.
func Objects(objects ...Object) {
	for _, object := range objects {
		if object.address != nil {
			loadLines(object.address, object.sizeBytes)
		}
	}
}
