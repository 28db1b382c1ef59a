package fairshare

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// fillPool takes amount at a time for a new principal until it is refused.
func fillPool(pool *Pool, amount int64) (held int64) {
	for pool.Admits(held, amount) {
		held += amount
		pool.Used += amount
	}
	return held
}

func TestLonePrincipalGetsMostOfThePoolAndTenRunawaysLeaveRoom(t *testing.T) {
	pool := Pool{Capacity: 1 << 30}
	if held := fillPool(&pool, 4096); held < pool.Capacity*88/100 || !pool.IsHeavy(held) {
		t.Fatalf("a lone principal holds %d of %d, expected 88%%", held, pool.Capacity)
	}
	for range 9 {
		fillPool(&pool, 4096)
	}
	if !pool.Admits(100<<10, 4096) {
		t.Fatalf("a principal with 100 KiB is refused after ten runaways, with %d bytes free", pool.Capacity-pool.Used)
	}
}

func TestAdmissionNeverExceedsTheCapacityAndAgreesWithTheFastPath(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		pool := Pool{Capacity: 1 + random.Int64N(1<<random.IntN(44))}
		pool.Used = random.Int64N(pool.Capacity + 2)
		held, amount := random.Int64N(pool.Used+1), 1+random.Int64N(pool.Capacity)>>random.IntN(20)
		if isAdmitted := pool.Admits(held, amount); isAdmitted && pool.Used+amount > pool.Capacity || !isAdmitted && pool.AdmitsAnyone(amount) {
			t.Fatalf("%+v: Admits(%d, %d) = %t, AdmitsAnyone = %t", pool, held, amount, isAdmitted, pool.AdmitsAnyone(amount))
		}
	}
}

func TestSketchTellsHeavyHittersFromManyPhones(t *testing.T) {
	const phoneCount, phoneBytes, serviceCount, serviceBytes = 200_000, 1000, 50, 10_000_000
	var sketch Sketch
	makePrincipal := func(kind string, index int) Principal { return NewPrincipal(fmt.Append(nil, kind, index), 0) }
	for index := range phoneCount {
		sketch.Charge(makePrincipal("phone-", index), phoneBytes)
	}
	for index := range serviceCount {
		sketch.Charge(makePrincipal("service-", index), serviceBytes)
	}
	for index := range phoneCount {
		if held := sketch.Estimate(makePrincipal("phone-", index).Key); held < phoneBytes || held > serviceBytes/100 {
			t.Fatalf("Estimate(phone-%d) = %d, expected %d to %d", index, held, phoneBytes, serviceBytes/100)
		}
	}
	for index := range phoneCount {
		sketch.Release(makePrincipal("phone-", index).Key, phoneBytes)
	}
	key := makePrincipal("service-", 7).Key
	held, name := sketch.Estimate(key), sketch.FindPrincipal(key).String()
	if held != serviceBytes || name != `subject "service-7"` {
		t.Fatalf("%s holds %d, expected service-7 with %d", name, held, serviceBytes)
	}
}

func TestPrincipalSurvivesItsEncoding(t *testing.T) {
	for _, principal := range []Principal{{}, NewPrincipal(nil, 0), NewPrincipal(nil, 7), NewPrincipal([]byte("rider"), 7)} {
		if decoded := DecodePrincipal(principal.Append(nil)); decoded.Key != principal.Key || decoded.String() != principal.String() {
			t.Errorf("decoded %s, expected %s", decoded, principal)
		}
	}
}

func TestRefusalsAreDescribedOnceAndExpire(t *testing.T) {
	var refusals Refusals
	descriptionCount := 0
	record := func(now time.Duration, key Key) {
		refusals.Record(now, key, "memory", func() string {
			descriptionCount++
			return fmt.Sprint(key)
		})
	}
	for key := range Key(100) {
		record(0, key)
	}
	record(time.Second, 3)
	if listed := refusals.List(reportDuration); descriptionCount != maxRefusalCount || !slices.Equal(listed, []string{"3"}) {
		t.Fatalf("List() = %v after %d descriptions, expected [3] after %d", listed, descriptionCount, maxRefusalCount)
	}
}
