"""The source of a repair. All that goes to nodes comes from a recipe, and only digests come back."""

import operator
from typing import Any, NoReturn

from treefold._engine.core.job.goals import Verdict
from treefold._engine.core.parcels import SeriesId
from treefold._engine.core.tree import Span
from treefold._errors import JobError
from treefold._ops import joins
from treefold._shipping.call.instructions import LateInstructions
from treefold._shipping.call.live_answers import LiveAnswers
from treefold._shipping.call.recipes import ABOUT_THE_INPUTS, Recipe
from treefold._shipping.pack import questions
from treefold._shipping.pack.buffers import Buffer
from treefold._shipping.pack.exceptions import rebuild
from treefold._shipping.pack.identity import Originals
from treefold._shipping.pack.mapped_files import MapContent, MustSendMap, TakesAnyStamp
from treefold._shipping.pack.moment import Moment
from treefold._shipping.pack.question import Question
from treefold._shipping.pack.recipe_questions import GainedByValues, OfRecipe, RecipesVariables
from treefold._shipping.pack.settings import capture_variables
from treefold._system.waiting import Readers


class RepeatedJob:
    recipient = None

    def __init__(self, recipe: Recipe, processor: str, *, is_compared: bool) -> None:
        """If its values are compared with the first, they show whether a file with another stamp holds the same."""
        self._recipe, self._is_compared, self._imported = recipe, is_compared, set[str]()
        self._live = LiveAnswers(recipe.files, recipe.builds, self._imported, ())
        self.blocks: list[Buffer] = [block.view() for block in recipe.blocks]
        self.digests = b"".join(block.name for block in recipe.blocks)
        self._recipes_answers = {series: each.answering() for series, each in recipe.recipes.items()}
        self.readers, self.moment = Readers(), Moment()
        self.folder, self.libraries, self.processor = recipe.folder, recipe.libraries, processor
        self.requirements, self.instructions = recipe.requirements, LateInstructions(recipe.libraries)

    def packages_in_use(self) -> set[str]:
        return self.requirements.keys() | self._imported.copy()

    def page(self, number: int) -> list[memoryview]:
        return [self._recipe.pages[number].view()]

    def answer(self, question: Question[Any]) -> list[memoryview]:
        """A question that is new gets what there was. The values' digests show whether that was enough."""
        recipe = self._recipe
        if isinstance(question, ABOUT_THE_INPUTS) and (saved := recipe.answers.get(question)):
            return [saved.view()]
        match question:
            case OfRecipe(series, inner):
                return self._recipes_answers[series](inner)
            case questions.PageOfItems(number):
                return self.page(number)
            case questions.Part(number):
                return [recipe.parts[number].view()]
            case questions.PartCount():
                return question.reply(recipe.part_count)
            case questions.Globals(_, name):
                return question.reply((recipe.part_count, [name] if name else []))
            case questions.EarlyImports():
                return question.reply(recipe.imports)
            case TakesAnyStamp():
                return question.reply(self._is_compared)
            case questions.OtherLibrary() if self._is_compared:
                return question.reply("")
            case MustSendMap(address):
                return question.reply(MapContent(address) in recipe.answers)
            case (
                questions.Wrote() | questions.Changed() | questions.NamedByValues() | GainedByValues()
            ):  # The first run has settled those.
                return question.reply(None)
            case questions.Variable(name):
                return question.reply((capture_variables([name]).get(name),))
            case questions.GlobalNames():
                return question.reply({})
            case questions.HintedNames():
                return question.reply([])
            case questions.CopyForAnImport():
                return question.reply([])
        return self._live.answer(question)

    def follow(self, verdicts: dict[int, Verdict]) -> None:
        self._live.verdicts = verdicts

    def note_findings(self, findings: list[bytes]) -> None:
        """The first run has passed the checks that need them."""

    def add_notes(self, notes: list[bytes]) -> None:
        """Only a checkpoint needs them."""

    def digests_in(self, section: memoryview, span: Span) -> bytes:
        return bytes(joins.load([section], span, Originals(), operator.add))

    def fail(self, error: JobError) -> NoReturn:
        raise error

    def reraise(self, exception: bytes, node: str) -> NoReturn:
        raise rebuild(exception, node, Originals())


class RepeatedChain(RepeatedJob):
    """Several links in one job. The last gives the digests, which show whether all were mapped as at first."""

    def __init__(self, links: dict[SeriesId, tuple[Recipe, bytes]], processor: str) -> None:
        """Each has its `Admit.variables`."""
        super().__init__([*links.values()][-1][0], processor, is_compared=True)
        self._links = {series: RepeatedJob(it, processor, is_compared=True) for series, (it, _) in links.items()}
        self._variables, jobs = {series: it for series, (_, it) in links.items()}, self._links.values()
        self.blocks, self.digests = [it for job in jobs for it in job.blocks], b"".join(job.digests for job in jobs)
        self.libraries = frozenset().union(*(job.libraries for job in jobs))
        self.requirements = {name: version for job in jobs for name, version in job.requirements.items()}
        self.instructions = LateInstructions(self.libraries)
        self._recipes_answers = {series: it for job in jobs for series, it in job._recipes_answers.items()}

    def packages_in_use(self) -> set[str]:
        return super().packages_in_use().union(*(job.packages_in_use() for job in self._links.values()))

    def answer(self, question: Question[Any]) -> list[memoryview]:
        match question:
            case OfRecipe(series, RecipesVariables() as inner) if series in self._links:
                return inner.reply(self._variables[series])
            case OfRecipe(series, inner) if series in self._links:
                return self._links[series].answer(inner)
            case questions.EarlyImports():
                return self._links[min(self._links)].answer(question)
        return super().answer(question)
