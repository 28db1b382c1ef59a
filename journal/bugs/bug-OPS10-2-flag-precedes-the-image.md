# OPS10-2: The changelog added a flag to Kubernetes pods before their new image

- **State:** fixed
- **Test:** None, since only a sentence of the changelog was wrong.

An independent model tester followed the upgrade's steps in their order. The first one added `--wait-after-shutdown`, which 9bf675b9 refuses with the exit code 2, so a rolling update would have halted at its first pod. Kubernetes itself was not run.

The step now adds the flag together with the image, and removes it in a rollback. No program changed.
