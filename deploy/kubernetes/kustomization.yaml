apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - brokers.yaml
  - gateways.yaml
images:
  # The image that you built from ../Dockerfile.
  - name: hivelane
    newName: registry.example.com/hivelane
    newTag: v0.1.0
