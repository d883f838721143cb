// Package protocol is docs/protocol.md in Go, written from that page alone.
package protocol

import (
	"encoding/binary"
	"errors"
	"reflect"
	"unicode/utf8"
)

// A struct with this method is an `A | B`: its fields are pointers, and exactly one is set. Any other pointer is an `Option`.
type choice interface{ isChoice() }

var errEncoding = errors.New("the bytes do not fit the structure")

// Encode lays values end to end, as in section 1.
func Encode(values ...any) (out []byte) {
	for _, value := range values {
		out = encode(out, reflect.ValueOf(value))
	}
	return out
}

func encode(out []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return binary.LittleEndian.AppendUint64(out, v.Uint())[:len(out)+int(v.Type().Size())]
	case reflect.Bool:
		if v.Bool() {
			return append(out, 1)
		}
		return append(out, 0)
	case reflect.String:
		return append(binary.LittleEndian.AppendUint32(out, uint32(v.Len())), v.String()...)
	case reflect.Slice:
		out = binary.LittleEndian.AppendUint32(out, uint32(v.Len()))
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return append(out, v.Bytes()...)
		}
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			out = encode(out, v.Index(i))
		}
	case reflect.Pointer:
		if v.IsNil() {
			return append(out, 0)
		}
		return encode(append(out, 1), v.Elem())
	case reflect.Struct:
		switch value := v.Interface().(type) {
		case Value:
			return append(out, value.encoded()...)
		case Payment:
			return append(out, value.Bytes()...)
		}
		_, isChoice := v.Interface().(choice)
		for i := range v.NumField() {
			if !isChoice {
				out = encode(out, v.Field(i))
			} else if !v.Field(i).IsNil() {
				out = encode(append(out, byte(i)), v.Field(i).Elem())
			}
		}
	default:
		panic("no encoding for " + v.Type().String())
	}
	return out
}

// Decode fills what `into` points to, and allows no bytes to be left over.
func Decode(bytes []byte, into any) error {
	r := reader{rest: bytes}
	r.read(into)
	if r.failed || len(r.rest) > 0 {
		return errEncoding
	}
	return nil
}

type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.failed, r.rest = true, nil
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) number(size int) uint64 {
	var wide [8]byte
	copy(wide[:], r.take(size))
	return binary.LittleEndian.Uint64(wide[:])
}

func (r *reader) read(into any) { r.decode(reflect.ValueOf(into).Elem()) }

func (r *reader) decode(v reflect.Value) {
	switch v.Kind() {
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(r.number(int(v.Type().Size())))
	case reflect.Bool:
		number := r.number(1)
		v.SetBool(number == 1)
		r.failed = r.failed || number > 1
	case reflect.String:
		v.SetString(string(r.take(int(r.number(4)))))
		r.failed = r.failed || !utf8.ValidString(v.String())
	case reflect.Array:
		copy(v.Bytes(), r.take(v.Len()))
	case reflect.Slice:
		count := int(r.number(4))
		if v.Type().Elem().Kind() == reflect.Uint8 {
			v.SetBytes(r.take(count))
			return
		}
		for i := 0; i < count && !r.failed; i++ {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			r.decode(v.Index(i))
		}
	case reflect.Pointer:
		if tag := r.number(1); tag == 1 {
			v.Set(reflect.New(v.Type().Elem()))
			r.decode(v.Elem())
		} else if tag > 1 {
			r.failed = true
		}
	case reflect.Struct:
		if value, ok := v.Addr().Interface().(interface{ read(*reader) }); ok {
			value.read(r)
		} else if _, isChoice := v.Interface().(choice); !isChoice {
			for i := range v.NumField() {
				r.decode(v.Field(i))
			}
		} else if i := int(r.number(1)); i < v.NumField() && !r.failed {
			v.Field(i).Set(reflect.New(v.Field(i).Type().Elem()))
			r.decode(v.Field(i).Elem())
		} else {
			r.failed = true
		}
	}
}
