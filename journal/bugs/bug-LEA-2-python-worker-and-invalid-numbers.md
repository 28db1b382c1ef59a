# LEA-2: the Python example offered a ride for a location of NaN

- **State:** fixed
- **Test:** `TestDriverSurvivesInvalidMessages` in `examples`, for the driver that has replaced the worker
- **Change:** `worker.py` makes no offer for NaN, and skips a huge integer or a deeply nested payload.

An independent model tester found it by reading, and the test confirms the offer. Python's JSON parser accepts NaN, which is not above the radius, and raises other exceptions than the worker caught.
The Go example's parser refuses all three.
