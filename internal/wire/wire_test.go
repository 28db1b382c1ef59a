package wire

import (
	"errors"
	"fmt"
	"math/rand" //nolint:depguard // testing/quick takes this version.
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/quick"
)

type codec interface {
	Append(buffer []byte) []byte
	Decode(body []byte) error
}

// frames are encoded with a header, and structures without one.
var (
	frames = []codec{
		&Hello{}, &Welcome{}, &Pong{}, &Failure{}, &RefreshToken{}, &Publish{}, &PublishResult{},
		&Subscribe{}, &Unsubscribe{}, &Subscribed{}, &Message{}, &Gap{}, &SubscribeFailure{},
		&ReadRetained{}, &ReadResult{}, &FindHistory{},
		&SubscribeLatest{}, &LatestAcknowledgment{}, &LatestScan{}, &GatewayDrain{},
		&SubscribeFilter{}, &FilterMessage{}, &FilterProgress{}, &SaveCheckpoint{}, &CheckpointResult{},
		&Handshake{}, &Heartbeat{}, &Directory{}, &Route{}, &Propose{}, &Result{}, &RelayedResult{}, &Credit{}, &BackfillRequest{},
		&ReplicaSizes{}, &RelayedCredit{}, &ArchiveSummary{}, &ArchiveAge{}, &Purged{}, &ArchiveLoad{}, &Receipt{},
		&ArchiveStateRequest{}, &ArchiveStateReply{}, &ArchiveRangeRequest{}, &ArchiveRemovals{}, &GatewayRunning{},
		&GatewayAwaited{}, &IdleGroup{}, &ExitQuery{}, &ExitProof{}, &AbsenceReport{},
		&TrunkOpen{}, &TrunkEndpoints{}, &TrunkBatch{}, &TrunkRoute{}, &TrunkClosed{}, &TrunkInput{},
		&OpenFeed{}, &FeedOpened{}, &FeedMessage{}, &FeedClosed{}, &CloseFeed{}, &Fetch{}, &FetchResult{},
		&JoinGroup{}, &GroupMessage{}, &GroupAcknowledgment{}, &LeaveGroup{}, &GroupRecall{}, &GroupRunningCalls{},
		&UpdateFilterFeed{}, &ChargedFilterFeed{}, &FilterRefusal{}, &Scan{}, &OrderedScan{}, &ScanResult{}, &UnlinkedBrokers{}, &SlowBrokers{}, &ProxyRoute{}, &ProxiedPropose{},
	}
	structures = []codec{&PublishCommand{}, &RecordCommand{}, &RetainedList{}, &ConsumerName{}, &PurgeCommand{}}
	// Random values of these are invalid or lose a field, so only FuzzDecoders uses them.
	restrictedFrames = []codec{
		&GroupEvent{}, &GroupCredit{}, &GroupResult{}, &Ping{}, &Finalized{},
		&InheritanceRequest{}, &InheritanceReply{}, &LatestMessage{},
	}
	restrictedStructures = []codec{&InheritCommand{}, &RetentionPolicy{}}
)

func createLike(prototype codec) codec {
	return reflect.New(reflect.TypeOf(prototype).Elem()).Interface().(codec)
}

// encodeBody returns what value.Decode takes.
func encodeBody(t *testing.T, value codec, isFrame bool) []byte {
	encoded := value.Append([]byte("prefix"))[len("prefix"):]
	if !isFrame {
		return encoded
	}
	_, body, frameBytes, err := SplitFrame(encoded, MaxPeerBodyBytes)
	if err != nil || frameBytes != len(encoded) {
		t.Fatalf("SplitFrame of a %T = %d bytes, %v, expected %d bytes", value, frameBytes, err, len(encoded))
	}
	return body
}

func visitCodecs(visit func(prototype codec, isFrame bool)) {
	for _, prototype := range frames {
		visit(prototype, true)
	}
	for _, prototype := range structures {
		visit(prototype, false)
	}
}

func checkRoundTrip(t *testing.T, value codec, isFrame bool) {
	decoded := createLike(value)
	// Formatting equates an empty slice with a nil one.
	if err := decoded.Decode(encodeBody(t, value, isFrame)); err != nil || fmt.Sprint(decoded) != fmt.Sprint(value) {
		t.Fatalf("%T decoded as %v with error %v, expected %v", value, decoded, err, value)
	}
}

func TestRandomValuesSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	visitCodecs(func(prototype codec, isFrame bool) {
		for range 20 {
			value := createLike(prototype)
			fields, _ := quick.Value(reflect.TypeOf(value).Elem(), random)
			// Random bytes are no whole number of spans.
			for _, field := range fields.Fields() {
				if field.Type() == reflect.TypeFor[Spans]() {
					field.SetBytes(make([]byte, 2*spanBytes))
				}
			}
			reflect.ValueOf(value).Elem().Set(fields)
			if charged, isCharged := value.(*ChargedFilterFeed); isCharged {
				charged.Update.Added, charged.Update.Removed = make([]byte, 2*spanBytes), make([]byte, spanBytes)
			}
			if progress, isProgress := value.(*FilterProgress); isProgress {
				progress.Kind &^= packedByteFlag
			}
			if request, isSubscribe := value.(*SubscribeFilter); isSubscribe {
				request.Start &^= packedByteFlag
			}
			if message, isMessage := value.(*FilterMessage); isMessage {
				message.IsRedelivery, message.IsExpiredState = false, false // They are not encoded.
			}
			if closed, isClosed := value.(*FeedClosed); isClosed && closed.Refusal == StatusAcknowledged {
				closed.Principal, closed.Detail = nil, "" // Only a refusal has them.
			}
			if request, isSubscribe := value.(*SubscribeFilter); isSubscribe && request.Start != StartRetained {
				// Only this start has the field Retained.
				retained := *request
				retained.Start = StartRetained
				checkRoundTrip(t, &retained, isFrame)
				request.Retained = nil
			}
			checkRoundTrip(t, value, isFrame)
		}
	})
}

func FuzzDecoders(f *testing.F) {
	f.Add([]byte(clientMagic + strings.Repeat("\x00", 80)))
	f.Add([]byte(strings.Repeat("\x01\x00", 200)))
	f.Fuzz(func(t *testing.T, body []byte) {
		checkDecoder := func(prototype codec, isFrame bool) {
			if value := createLike(prototype); value.Decode(body) == nil {
				// The first encoding drops what has no meaning, such as the flag of an empty list.
				normalized := createLike(prototype)
				if err := normalized.Decode(encodeBody(t, value, isFrame)); err != nil {
					t.Fatalf("%T %v: its own encoding fails to decode: %v", value, value, err)
				}
				checkRoundTrip(t, normalized, isFrame)
			}
		}
		visitCodecs(checkDecoder)
		for index, prototype := range slices.Concat(restrictedFrames, restrictedStructures) {
			checkDecoder(prototype, index < len(restrictedFrames))
		}
		_, chunkErr := new(Chunk).DecodePrefix(body)
		for _, err := range []error{
			chunkErr, new(QuotaUsage).Decode(body), new(TrunkOutput).Decode(body), new(TrunkAdvice).Decode(body),
			new(Content).Decode(body), new(Configuration).Decode(body), new(BackfillReply).Decode(body),
		} {
			if err != nil && !errors.Is(err, ErrMalformed) {
				t.Fatalf("error = %v, expected ErrMalformed", err)
			}
		}
	})
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	_, _, _, err := SplitFrame([]byte{byte(TypePublish), 0xff, 0xff, 0xff}, MaxClientBodyBytes)
	if sizeErr, ok := errors.AsType[*FrameSizeError](err); !ok || sizeErr.BodyBytes != 1<<24-1 {
		t.Fatalf("error = %v, expected a FrameSizeError with the announced size", err)
	}
}

func TestValidateTopic(t *testing.T) {
	for _, test := range []struct{ topic, expected string }{
		{"trip/42", ""},
		{"città/São Paulo//", ""},
		{strings.Repeat("a", MaxTopicBytes), ""},
		{strings.Repeat("a", MaxTopicBytes+1), "1025 bytes"},
		{"", "0 bytes"},
		{"$hivelane/gap", "reserved"},
		{"city/+/location", "wildcards"},
		{"trip\x00", "control character"},
		{"trip\xff", "not UTF-8"},
	} {
		err := ValidateTopic([]byte(test.topic))
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("ValidateTopic(%.20q) = %v, expected %q", test.topic, err, test.expected)
		}
	}
}

func TestParsePosition(t *testing.T) {
	if position, err := ParsePosition("17:3"); err != nil || position != (Position{Epoch: 17, Sequence: 3}) {
		t.Errorf("ParsePosition(17:3) = %v, %v, expected 17:3", position, err)
	}
	for _, text := range []string{"", "17", "0:3", "17:-1", "17:3:4"} {
		if _, err := ParsePosition(text); err == nil {
			t.Errorf("ParsePosition(%q) succeeded, expected an error", text)
		}
	}
}

// Another shard for the same name would hide a topic's messages from the nodes of an older version.
func TestFindShardIsStable(t *testing.T) {
	// The XXH64 of the empty input is 0xef46db3751d8e999.
	if actual, expected := HashToShard(nil, 1024), ShardID(0xef46>>6); actual != expected {
		t.Fatalf("FindShard = %d, expected %d", actual, expected)
	}
}
