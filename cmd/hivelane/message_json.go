package main

import (
	"io"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

func appendJSONMessage(line []byte, message *client.Message) []byte {
	converted := jsonline.Message[string]{
		Topic: message.Topic, Position: message.Position, Timestamp: message.Timestamp, Publisher: message.Publisher,
		IsRetained: message.IsRetained, IsPossiblyStale: message.IsPossiblyStale, Payload: message.Payload,
	}
	// The iterator costs allocations, which a message without headers saves.
	for range message.Headers.All() {
		converted.Headers = message.Headers.All()
		break
	}
	return converted.Append(line)
}

// printNotice writes one line, in one Write call.
func printNotice(output io.Writer, notice *jsonline.Notice) error {
	_, err := output.Write(append(notice.Append(nil), '\n'))
	return err
}

func convertGap(gap *client.GapError) *jsonline.Notice {
	return jsonline.NewGap(gap.Topic, gap.Reason, gap.After, gap.Next, gap.ListShards())
}
