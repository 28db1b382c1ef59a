package main

import (
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }
