"""An unchanged job whose settings are a pydantic model of the script's must resume. --control has a dataclass."""

from _twice import CONTROL, expect_a_resume, project

place = project(f"""
    import dataclasses, pydantic
    {"@dataclasses.dataclass" if CONTROL else ""}
    class Settings{"" if CONTROL else "(pydantic.BaseModel)"}:
        gain: int = 3
    settings = Settings()
    def fn(shot):
        return settings.gain * shot
""")
expect_a_resume(place)
