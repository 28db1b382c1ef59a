# K63: tests skip if a program or the Git history is missing

- **State:** fixed
- **Test:** `TestTargets` in `bench`
- **Change:** None for users. CI also installs Mosquitto, and fails if it is missing.

From the project's earlier records. Each `t.Skip` was read. Those for stock clients, MQTT.js, Paho, Chromium, Spin, `systemd-analyze` and the previous release already apply only without `CI`, which `.ci/run` sets.

The benchmark's Mosquitto target was the exception: it skipped in CI too, and `.ci/run` installed only Mosquitto's clients. It now fails there without the broker, which is installed.

The other skips depend on the operating system, the user, the number of CPUs, the race detector or a build tag.
