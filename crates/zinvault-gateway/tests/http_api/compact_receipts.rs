//! Receipts without their chain proof, which is a resource of its own.

use super::*;

#[tokio::test]
async fn compact_receipt_verifies_offline_with_its_proof_and_is_renewed_after_a_restart() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let verifier = Network::from(&fixture.network.genesis).create_verifier();
    let build_upload =
        |query: &str| fixture.build_request(Method::POST, &format!("/v1/files?{query}")).bearer_auth("first");
    assert_eq!(build_upload("form=short").body("filing").send().await.unwrap().status(), 400);
    let response = build_upload("wait=false&form=compact").body("filing").send().await.unwrap();
    let location = response.headers()["location"].to_str().unwrap().to_owned() + "&wait_ms=60000";
    let mut json = build_upload("form=compact").body("filing").send().await.unwrap().bytes().await.unwrap();
    for _ in 0..2 {
        let receipt: Value = serde_json::from_slice(&json).unwrap();
        let proof_path = format!("/v1/proofs/{}", receipt["proofs"]["chain_hash"].as_str().unwrap());
        let proof = fixture.build_request(Method::GET, &proof_path).send().await.unwrap().text().await.unwrap();
        assert_eq!(verifier.verify_json_with(&json, |_| Ok(proof)).unwrap().entry().size, 6);
        assert!(verifier.verify_json(&json).is_err());

        fixture.restart_gateway().await;
        assert_eq!(fixture.build_request(Method::GET, &proof_path).send().await.unwrap().status(), 404);
        json = fixture.build_request(Method::GET, &location).send().await.unwrap().bytes().await.unwrap();
    }
    assert_eq!(fixture.build_request(Method::GET, "/v1/proofs/00").send().await.unwrap().status(), 400);
    assert_eq!(fixture.network.count_deals(), 1);
}
