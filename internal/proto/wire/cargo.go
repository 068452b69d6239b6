package wire

import (
	"bytes"

	"baton.example/baton/internal/sys/buffer"
)

// A frame has one place for the bytes beside its message, which are its cargo. The kind of the request says whether
// those are a Payload or an Attachment.

// Cargo lends the bytes that travel beside the request.
func (r *Request) Cargo() buffer.Buffer { return cargo(r.Payload, r.Attachment) }

// Cargo lends the bytes that travel beside the reply.
func (r *Reply) Cargo() buffer.Buffer { return cargo(r.Payload, r.Attachment) }

func cargo(payload buffer.Buffer, attachment []byte) buffer.Buffer {
	if len(attachment) > 0 {
		return buffer.Of(attachment)
	}
	return payload
}

// SetCargo takes over the bytes that came beside a request, which has been decoded.
func (r *Request) SetCargo(b buffer.Buffer) {
	if kinds[r.Kind()].payload == inRequest {
		r.Payload = b
	} else {
		r.Attachment = attachment(b)
	}
}

// SetCargo takes over the bytes that came beside the reply to a request of a kind.
func (r *Reply) SetCargo(asked Kind, b buffer.Buffer) {
	if kinds[asked].payload == inReply {
		r.Payload = b
	} else {
		r.Attachment = attachment(b)
	}
}

func attachment(b buffer.Buffer) []byte {
	defer b.Release()
	return bytes.Clone(b.Bytes())
}

// Release releases the reply's Payload. The reply may be nil, as that of a call which failed is.
func (r *Reply) Release() {
	if r != nil {
		r.Payload.Release()
	}
}
